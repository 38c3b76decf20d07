# Five rare forms gave another value than PostgreSQL

**Scripts.** `sql-rare-readings-differ`

**Found by.** [A second review of the fixes to SQL](sql-second-review.md).

**How it showed.** [The second review](sql-second-review.md) found them beside PostgreSQL 15.

**Cause and fix.**

- **A parameter without a declared type** was read anew in each place. `UntypedReadings` notes the readings, with the select list before WHERE as in PostgreSQL. If they differ, the statement is bound again
  with the first type. If that type does not fit every place, PostgreSQL refuses the statement, and the first plan is kept, so `$1 IS NULL OR k = $1` still works.
- **Grouping sets with both `x` and `f(x)`** took an output that the binder writes in terms of `f(x)`, as ILIKE with `lower`, for that key. A function's own definition is now not searched for such keys.
  BETWEEN and implicit casts still are, as in PostgreSQL. Two spellings of one function [are refused](sql-rare-types-differ.md).
- **A REAL in a list** got the list's common type only with constants. Now any item that reads no column of its query counts, such as a subquery, an outer column or `count(*)`.
- **A TIMESTAMPTZ literal in a prepared statement** was read in the zone of each execution. After a change of zone, the statement now runs with those literals written with their offsets, so a coordinator that takes
  the job over reads the same. So it is with literals inside an array and in queries of pg_catalog, which were fixed later (`listed` and `cataloged` in `prepared.sql`).
- **A DEFAULT whose cast needs a zone** was converted once. The column now also keeps it as it was written, and each write converts it. `information_schema` shows it as converted when it was declared.

`to_timestamp` also rounds half a microsecond as PostgreSQL does.

**Test.** `prepared.sql` and `rare-forms.sql`, beside PostgreSQL.

**Cost.** A statement whose parameter is read as two types is bound twice, and a prepared one is described again for each execution in another zone. Cluster version 5 adds `Field.zoned_default`.
A DEFAULT that was declared before the upgrade keeps its value, since the catalog does not know how it was written.
