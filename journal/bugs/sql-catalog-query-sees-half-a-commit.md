# A query of information_schema could see half of another session's COMMIT

**Scripts.** `sql-catalog-query-sees-half-a-commit`

**Found by.** [The promise check](../promise-check.md), with seed 312.

**How it showed.** The promise check's seed 312, three times, with no fault needed. While a transaction renamed a table, or a schema was renamed, `information_schema.tables` lacked tables and views that
existed both before and after. The script also saw one table under both its names. A tool that asks whether a table exists, as dbt does, could be told that it does not.

**Cause.** A query asked the catalog separately for rights, for schemas and views, for grants and for each page of tables, and joined answers of different moments.
So did `system.tables`, `partitions`, `layouts`, `schemas`, `views`, `view_inputs` and `grants`, each by itself and with one another.

**Fix.** A statement's first listing has the leader keep a `ListingSnapshot`, which shares the state's immutable values, and `SnapshotCatalog` reads all its listings from that. So no amount of DDL makes
it wait or start again. It starts again, up to ten times, only if the snapshot is gone: after an election, or because the member needed the memory.
`system.jobs`, `system.nodes` and the tables of activity are still read as they are just then. The rows of ordinary tables in the same query were [fixed later](outcome-system-query-mixes-moments.md).

**Test.** `ListingSnapshotTest` renames a schema after every request that the reader makes, and takes its snapshot away in the middle. `CatalogCodecTest` learned to look inside the new request.

**Cost.** Two more calls to the catalog for each such statement, and one pass over all tables, views and grants under the catalog's lock, even for a query of one table.
Cluster version 5 adds `SnapshotQuery` and the queries `OpenListingSnapshot` and `CloseListingSnapshot`. Nothing is stored. Until an upgrade is finalized, listings are read as before.
