# A series with a random start drew it again for each row

**Scripts.** `sql-series-draws-random-start-for-each-row`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** `generate_series(id + (random() * 100)::int, 365)` gave repeats, and numbers beyond 365.

**Cause.** The start and the step were expressions both below the Unnest and above it, where they got the identity of each new row.

**Fix.** `UnnestPlanner.computedOnce` makes columns of the arguments of every function that returns rows.

**Test.** `row-order.sql` of `ScriptsAgreeWithPostgresTest`.
