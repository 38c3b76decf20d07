# Twenty LEFT JOINs on one key could not be planned

**Found by.** A model that tested the limits of statements.

**How it showed.** A GROUP BY over them was refused as "too large to plan in 3 s".

**Cause.** `RepeatedKeys` asked about a join's whole left input once for each of its sides, so the work doubled with every join.

**Fix.** It remembers its answers for each node and set of columns. DISTINCT ON and `UPDATE ... FROM` ask the same class.

**Test.** `LongChainsTest.leftJoinsOnOneKey`
