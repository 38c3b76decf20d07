# dbt never refreshed a materialized view that had an index

**Scripts.** `clients-dbt-never-refreshes-indexed-view`

**Found by.** A model that used dbt against Stowage and PostgreSQL.

**How it showed.** The view kept its old rows through four runs, each of which reported success.

**Cause.** dbt compares a model's indexes with the catalog's, and on a difference makes them again in place of a REFRESH. Unique indexes had the method `columnar`, and others were not listed.

**Fix.** Every index records its method and the options of its keys, and is listed. Those of earlier versions are listed as `btree`.

**Test.** `indexes.sql` of `ScriptsAgreeWithPostgresTest`.
