# Leads about SQL and rights

**Found by.** Models that tested SQL and rights, and had no time for these. Each was tried on a cluster.

| Lead | Outcome | Test |
|---|---|---|
| A query of the catalogs called `set_config` or `pg_terminate_backend` for rows beyond its LIMIT | Fixed. Outputs were computed for all rows; now the rows are sorted and cut first. | `catalog-queries.sql` |
| `a[2:][1]` gave an element | Refused. In PostgreSQL it is a slice of two dimensions, which arrays lack here. | `PgCatalogTest` |
| `quote_ident('between')` was not quoted | Fixed. Only reserved words were. | `catalog-queries.sql` |
| `information_schema.columns` listed materialized views | Fixed. | `materialized-views.sql` |
| `exp(1)` and `ln(3)` differ in their last bit | Kept, and stated. StrictMath gives a retried task the same bits, and a change would move rows between subpartitions. | |
| A view calls a function that its reader may not execute | Kept, and stated. Its owner chose to show those results, as with a table. | `BoundNamesRightsTest` |
| `DROP FUNCTION IF EXISTS f(xml)` | A clear 0A000, as for any use of that type. | |
| `percentile_cont` of `array_fill`, `to_jsonb` of a row with `[1e1500]`, the code of FOR UPDATE, a nested `approx_count_distinct` | No longer show. | |
| A DEFAULT that ALTER TYPE converted to or from TIMESTAMPTZ kept that session's zone | Fixed. Each write converts it, as in PostgreSQL. | `stored-sql.sql` |
| ANALYZE in a resumed batch got 42P01 if a later part had dropped its table | Fixed. | `ResentBatchTest` |
| A branch of UNION ALL loses its ORDER BY on the way to a client | Kept, and stated. PostgreSQL does not keep that order either in a parallel plan, as fuzzer seed 8300065 showed. | |
| `DictionaryAwareEvaluator` gives kernels the placeholders of NULLs | By the code, it no longer does: it passes them as NULL. | |
| After ALTER TYPE, a CHECK's quoted numbers and texts are read as the new type | Fixed: [sql-check-reads-its-constants-as-new-type](sql-check-reads-its-constants-as-new-type.md). | `retyped-checks.sql` |
| A correlated `c IN (outer_char, outer_text)` counted the text's trailing spaces | Fixed. Only constants became CHARs, and in PostgreSQL so does all that reads no row of the query. | `char.sql` |
| ALTER VIEW ... RENAME COLUMN was called a syntax error | Fixed. It is refused with 0A000. | `SessionStatementsTest` |
| `DROP SUBPARTITION (current_date - 400)` says that there is no such type | Left. It takes only constants, and changes nothing. | |

## 50,000 random queries
`scripts/fuzz-sql 8300000 50000 3` ran at 00b20f13c, on a machine at a load of 60 to 150. It ended as failed, though none of those queries had a wrong answer. PostgreSQL refused 405.

| Failure | Seeds | Outcome |
|---|---|---|
| Another order of a UNION ALL | 8300065, 8300441 | PostgreSQL had its branches out of order. It now makes no parallel plans, and the first seed passes. The second was not run again. |
| A timeout | 8300396, 8300445 | Both have many nested joins without keys. Not traced. |
| Planning of 3 to 5 s by the clock | 13 queries, first in 8300103 | Not run again on a quiet machine |
