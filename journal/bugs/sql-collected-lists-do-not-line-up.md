# Collected values lost the order of their rows

**Scripts.** `sql-collected-lists-do-not-line-up`, `sql-unnested-elements-collected-out-of-order`, `sql-series-and-values-lose-their-order`, `sql-do-nothing-after-union-keeps-any-row`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** Two `string_agg`s of one SELECT paired the wrong values. Unnested arrays, series, VALUES and recursions came back sorted. After UNION ALL, DO NOTHING kept any row of a key.

**Cause.** Order was rediscovered from the plan, which found an ordinal only in a few shapes. Each call sorted its own values, and only some calls were aligned.

**Fix.** Every bound relation carries a `RelationOrder`, and `CollectingCall` derives all sort keys from it. See [the design](../relation-order.md).

**Cost.** Several collecting calls of one SELECT each carry the values of all as sort keys, so a group reaches the limit on its size sooner. Collecting unnested elements without an ORDER BY reads row ids, and for external files takes a window. Collecting a recursion counts its rounds. None of this was measured.

**Test.** `row-order.sql` and `upserts.sql` of `ScriptsAgreeWithPostgresTest`.
