# A VOLATILE function that is called once was refused

**Found by.** A model that tested the fix of [its neighbour](sql-volatile-function-misses-rows-of-its-insert.md), before any release had it.

**How it showed.** `INSERT ... WHERE id > (SELECT watermark())` got 0A000, although PostgreSQL calls the function once, before any row is written.

**Cause.** `VolatileReads` took every call outside FROM for one that is made for each row.

**Fix.** It passes over calls in an uncorrelated subquery or WITH query of one row, unless the rows come from a union. An aggregate without GROUP BY is one row.

**Test.** `VolatileFunctionsTest.aCallThatIsMadeOnceComesBeforeAllRows`
