# A silent store held up the Iceberg tables of all other locations

**Scripts.** `external-silent-store-stalls-iceberg`, which is open.

**How it showed.** One query waited for manifests in a store that did not answer. A SELECT, an INSERT and a CREATE in another location then waited too, until it answered again.

**Cause.** The library reads and writes the manifests of all tables in one pool, with a thread for each core.

**Fix.** None yet. A pool for each location can be given to `planWith`, `scanManifestsWith` and `writeManifestsWith`.
