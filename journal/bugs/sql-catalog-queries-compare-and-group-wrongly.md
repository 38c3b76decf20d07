# Queries of the catalogs, and the arguments of EXECUTE, compared, summed and grouped otherwise than jobs

**Scripts.** None. These are siblings of `sql-catalog-queries-differ`.

**Found by.** A hunt for the siblings of fixed bugs.

**How it showed.**
- `WHERE r = 0.1` found a REAL, although the same comparison in a select list had been fixed. `WHERE` and joins missed -0.0, and a jsonb `1.0` beside `1`.
- A quoted number or a parameter was rounded to its neighbour's scale, so `n = '0.254'` found 0.25, and `EXECUTE p(CASE WHEN false THEN 0.5 ELSE '0.25' END)` passed 0.3. The elements of `= ANY ('{...}')` were cut to a VARCHAR(n).
- `sum(bigint) / 3`, as of `pg_table_size`, and `nullif(3, 1.0) / 2` divided as integers. `generate_series(0.5, 2)` gave 1 and 2.
- The check of GROUP BY took `y.i + 1` for `x.i + 1`, `'A'` for `'a'`, and any column called `oid` for a table's key. `GROUP BY unnest(...)` made one group.
- Since that check, `SELECT x::int ... GROUP BY CAST(x AS integer)` and `GROUP BY attrelid, attnum` were refused, although they had worked.

**Cause.** The interpreter has its own rules for common types and for equality, in several places. The check compared the texts of expressions.

**Fix.** All comparisons share `PgTypeCoercion.comparable`, and all keys `RowOrder.key`. A quoted number keeps its digits. `GroupingCheck` compares the shapes of expressions and the columns that they read,
and knows the primary keys of real tables only. Four rare forms that gave wrong values are refused here: a set as a key, a series of DECIMALs, `string_agg` of BYTEA, and a quoted number that a UNION would round.

A review of this fix wrote `sql-catalog-queries-rare-forms`, which holds now. A set in a CASE or COALESCE [multiplied the rows](sql-series-in-a-choice-multiplies-rows.md) here too, and is refused.
And the fix had come to refuse three right forms, which work again: a sum as the bound of a series, and GROUP BY of a USING column by the side that needs no conversion, or by both sides of a FULL JOIN.
A later review found that GROUP BY of one of two columns with the same name let the other pass. The check now tells them apart by their order.

**Test.** `PgCatalogTest`: `aQueryOfTheCatalogsComparesAndGroupsAsAJobDoes` and `aQueryOfTheCatalogsIsRefusedRatherThanAnsweredWrongly`.

**Cost.** Those four refusals. `sum` of a BIGINT is a NUMERIC here too, as in PostgreSQL.
