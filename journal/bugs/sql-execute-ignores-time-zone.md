# EXECUTE read its arguments in UTC

**Scripts.** `sql-execute-ignores-time-zone`

**Found by.** The review before the fixes began.

**How it showed.** In Berlin, `EXECUTE add('2024-01-01 00:00')` stored 01:00.

**Cause.** The arguments went through text, which was parsed outside the session's zone.

**Fix.** That of [outcome-execute-arguments-and-cursors](outcome-execute-arguments-and-cursors.md).

**Test.** `SessionStatementsTest.theArgumentsOfExecuteAreReadInTheSessionsZone`.
