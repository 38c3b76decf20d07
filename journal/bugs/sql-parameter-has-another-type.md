# A parameter had another type than in PostgreSQL in round, in windows and as an array

**Scripts.** None.

**Found by.** A tester of the clients and connectors, who left these as leads.

**How it showed.** `round($1, 2)` kept only 15 to 17 digits of its value, and so did `trunc` and a quoted number. `div($1, 2)` went wrong too.
A parameter in a window's PARTITION BY or ORDER BY took its type from there, although a WHERE used it too. And `day = ANY ($1) AND at = ANY ($1)` read the array once as DATEs and once as TIMESTAMPs.

**Cause.** An argument without a type was a DOUBLE in every function of numbers, but PostgreSQL has these of NUMERICs only. It analyses windows after all other clauses. And arrays were left out of
[the rule of the first type](sql-parameter-is-typed-at-each-use.md).

**Fix.** Such an argument is a NUMERIC if a DECIMAL holds it. The uses in a window count as its SELECT's last, and an array keeps its first type.

**Test.** The statements `q0` to `q19` in `prepared.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** The parameter and the result of `round($1, 2)` are described as NUMERIC, as in PostgreSQL, and no longer as DOUBLE.
