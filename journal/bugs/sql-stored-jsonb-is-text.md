# A jsonb that CREATE TABLE AS stored was compared as its text

**Scripts.** None; [a review](sql-last-review.md) found it.

**Found by.** [A review of the last fixes to SQL](sql-last-review.md).

**How it showed.** After `CREATE TABLE t AS SELECT doc::jsonb AS doc ...`, `doc = '{"a":1}'` found no row, `count(DISTINCT doc)` told 1 from 1.0, and ORDER BY put 10 before 9.

**Cause.** The column was a plain TEXT.

**Fix.** The column records that it was made of a jsonb. It is read as one, and what INSERT, UPDATE, MERGE, COPY or a DEFAULT writes to it is checked and normalized. Clients still see TEXT.

**Test.** `kept` in `json.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** `Field.jsonb` is new in cluster version 5. Columns that were made earlier, and those of Iceberg tables, stay TEXT: see `sql-old-and-iceberg-columns-round`.
As for any jsonb, `||`, `min` and `max` of such a column are refused unless it is cast to TEXT.
