# The schema in a column's name was ignored, so a DELETE removed the wrong rows

**Scripts.** None. [The second review](sql-second-review.md) found it.

**Found by.** [A second review of the fixes to SQL](sql-second-review.md).

**How it showed.** `DELETE FROM public.orders WHERE EXISTS (SELECT 1 FROM staging.orders WHERE staging.orders.id = public.orders.id)` deleted every row.
`DELETE FROM orders WHERE staging.orders.id = 1` was accepted.

**Cause.** A name was looked up by its last two parts, so both sides of the comparison were the innermost `orders`.

**Fix.** A table in FROM that has no alias knows its schema, and a name with a schema finds the innermost table of that schema. If there is none, it may still
mean a table whose schema is not certain: one with an alias, an Iceberg table, or the input of a view, which may have been moved since. Otherwise it fails with 42P01.

**Test.** `names.sql` of `ScriptsAgreeWithPostgresTest`.
