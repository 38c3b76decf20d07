# Columns of Iceberg tables, and those from before cluster version 5, round to a scale that nobody wrote

**Scripts.** `sql-old-and-iceberg-columns-round`, which checks that [ALTER COLUMN TYPE](../column-types.md) mends an old column. That such a column keeps its type until then is a stated limit, since version 4 never stored what was declared.

**Found by.** [A review of the fixes to SQL](sql-review.md). Until then it had only been listed as a difference.

**How it showed.** After `CREATE TABLE lake.n.t AS SELECT 0.0 AS d`, an INSERT of 0.25 stored 0.3.

**Cause.** Their stored types could not be told from declared ones.

**Fix.** From cluster version 5 on, a new Iceberg table gets the types that any table gets, and `ColumnTypeComment` puts what Iceberg's type leaves unsaid into the column's comment.
A comment is part of the schema, so a coordinator that takes the commit over has it too. A CHAR(n) is no longer cut to its length when it is shown, since another program may have written a longer one.

**Test.** `IcebergWriteTest.laterWritesAreNotRoundedToAScaleThatNobodyWroteAndCharsStayChars`.

**Cost.** Other programs see a computed DECIMAL as `decimal(38,16)` or `decimal(38,10)`, with a comment. If one of them replaces the comment, the column counts as declared.

**Why no fix is possible.** For an old column, `CREATE TABLE t AS SELECT 0.0 AS d` and `CREATE TABLE t AS SELECT 0.0::numeric(1,1) AS d` stored the same field and the same files,
and PostgreSQL must round 0.25 in one and keep it in the other. The same holds for CHAR(4) and VARCHAR(4). Only the job history could differ. But it drops old jobs, cuts the text of most
to 120 characters, and even a whole `SELECT d FROM s` does not say whether the scale of `s`, which may be long gone, was written. Refusing to round would break every declared column.
A table that the night makes anew gets the right columns with its next run.
