# A view could not read pg_tables without its schema

**Scripts.** `patch-view-of-catalogs-conflicts-with-nobody`, `sql-function-cannot-name-catalog-table`

**Found by.** A model that tested the core.

**How it showed.** CREATE VIEW said that it does not exist, and CREATE MATERIALIZED VIEW failed with 40001.

**Cause.** The input was recorded by its bare name, which to the catalog is in `public`.

**Fix.** It is recorded with `pg_catalog`, also for a function.

**Test.** `MaterializedViewRacesTest.aTableOfPgCatalogNeedsNoSchema`.
