# EXECUTE converted its arguments by way of text, and cursors outlived a rollback

**Scripts.** `outcome-execute-arguments-and-cursors`

**Found by.** The review before the fixes began.

**How it showed.** `true` became `t`, 1.2345 was rounded to a parameter's precision, and a cursor WITH HOLD returned rows that were rolled back.

**Cause.** The arguments' texts were parsed as the declared types, outside the session's time zone. Nothing closed held cursors.

**Fix.** An argument is cast to its parameter's type, which has no precision. A rollback, also to a savepoint, closes the cursors that were opened
since.

**Test.** `JdbcDriverTest.anArgumentOfExecuteIsCastToItsParametersType` and `PostgresWireProtocolTest.aRollbackClosesTheCursorsThatItUndoes`.
