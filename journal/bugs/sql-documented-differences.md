# Documented differences gave other values without an error

**Scripts.** `sql-documented-differences`

**Found by.** The review before the fixes began.

**How it showed.** A subquery's ORDER BY was ignored, 0.5 was `0.5000000000 kg`, and `SET IntervalStyle` did nothing.

**Cause.** The binder dropped a subquery's order. A cast wrote the type's scale. The settings took any text.

**Fix.** A SELECT of one ordered subquery hands its order to the result, LIMIT, DISTINCT ON, `string_agg` and windows without their own. [A NUMERIC
without a scale](sql-ctas-rounds-later-writes.md) drops the zeros that only its type has. Values of the two settings that would change a result are
refused.

Trailing zeros cannot be made equal in all cases: PostgreSQL stores a scale with each value, and a vector has one for all. The attempt keeps one
number of places for each expression, which is right unless its values were written with different ones. The scale in a result's description is still
the full one, since `stowage export` needs it, and JDBC's `getObject` pads to that.

**Test.** `subquery-order.sql` and `numeric.sql` of `ScriptsAgreeWithPostgresTest`; `SessionStatementsTest`. Two expected plans of
`NormalizedPlansTest` now have an ordered result.

**Cost.** Such a query sorts where it did not.
