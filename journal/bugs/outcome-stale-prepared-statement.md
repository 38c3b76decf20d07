# After its table changed, a prepared statement returned values under other names, and stored garbage

**Scripts.** `outcome-stale-prepared-statement`

**Found by.** The review before the fixes began.

**How it showed.** With asyncpg, a price came back as a weight, and the BIGINT 5 was stored as the DOUBLE 2.5e-323.

**Cause.** Only the types of a result were compared with those described, and the parameters' types were inferred again at each Bind.

**Fix.** `PreparedSqlStatement` keeps the parameters' first types, and compares names too.

**Test.** `PostgresWireProtocolTest.aResultWhoseColumnsHaveOtherNamesIsRefused` and `aBinaryParameterIsReadAsTheTypeThatWasDescribed`.
