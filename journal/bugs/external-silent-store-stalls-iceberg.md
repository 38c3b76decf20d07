# A silent store held up the Iceberg tables of all other locations

**Scripts.** `external-silent-store-stalls-iceberg`.

**Found by.** [A second review of the fixes of publishing](external-last-review.md).

**How it showed.** One query waited for manifests in a store that did not answer. A SELECT, an INSERT and a CREATE in another location then waited too, until it answered again.

**Cause.** The library reads and writes the manifests of all tables in one pool, with a thread for each core.

**Fix.** Each location has a pool of that size, in `ManifestThreads`. The library's own is left with deletions, which do nothing here.

**Test.** The script, which fails without the fix.

**Cost.** Up to a thread for each core and busy location. They end after ten idle seconds.
