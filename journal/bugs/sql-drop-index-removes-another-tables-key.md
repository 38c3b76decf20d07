# DROP INDEX of a plain index dropped another table's unique one

**Scripts.** `sql-drop-index-removes-another-tables-key`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** After a staging table was indexed and unindexed, `public.parcels` took duplicates.

**Cause.** An index that is not unique was not recorded, so its name was looked up further along the path.

**Fix.** It is recorded as a constraint of the kind INDEX, which nothing enforces or lists. Refusing every name that an earlier schema might have had would have refused most DROP INDEX statements of sessions with a temporary table.

**Cost.** A new stored kind of constraint. CREATE INDEX is a job, needs the table's owner, and ends its recipe, so the next run of the job that made the table is not patched. Indexes of earlier releases stay unknown.

**Test.** `stored-sql.sql` of `ScriptsAgreeWithPostgresTest`.
