# A retention or comment that was changed back stayed as it was

**Found by.** A model that tested the operator's tools.

**How it showed.** After 30 days, 0 and 30 days again, the table kept no history, and the exit code was 0.

**Cause.** A withdrawn statement outdated an earlier one only if it had changed the contents.

**Fix.** A job that only sets comments, retentions or layouts runs again after any withdrawn statement of that kind on its table.

**Test.** `NightWatchesTest.aCorrectedCommentOrRetentionCanBeTakenBack`
