# A view gave wrong rows after one of two tables of the same name had been moved

**Scripts.** None. [The later review](sql-later-review.md) found it. It is a sibling of [the ignored schema](sql-schema-of-column-ignored.md).

**Found by.** [A review of the later fixes to SQL](sql-later-review.md).

**How it showed.** A view read `orders` through the search path, and compared `inbox.orders.id` with a column of `staging.orders`. After `ALTER TABLE inbox.orders SET SCHEMA`, both sides were the same column.

**Cause.** The written schema was compared with the table's present one. If none matched, the innermost table of that name was taken, even under an alias.

**Fix.** In a view, a table has the schema that the view's text writes for it anywhere, or else an unknown one. A table with an unknown schema comes before one with an alias.

**Test.** `outer_moved`, `inner_moved` and `written_twice` in `names.sql` of `ScriptsAgreeWithPostgresTest`.
