# A cursor that was opened with Bind saw later changes

**Scripts.** `outcome-portal-takes-late-snapshot`

**Found by.** The review before the fixes began.

**How it showed.** asyncpg's cursor lacked rows that were deleted between its Bind and its first fetch.

**Cause.** The query started at the first Describe or Execute.

**Fix.** It starts at Bind.

**Test.** `PostgresWireProtocolTest.aPortalHasTheRowsOfTheMomentOfItsBind`.

**Cost.** A bound query counts among the session's 64 open results from its Bind.
