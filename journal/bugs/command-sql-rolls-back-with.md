# `stowage sql` rolled back a change that begins with WITH

**Scripts.** `command-sql-rolls-back-with`

**Found by.** The review before the fixes began.

**How it showed.** `WITH ... DELETE`, `UPDATE` and `MERGE` printed "Done" and changed nothing. `SELECT set_config(...)` was undone too.

**Cause.** `SqlScriptRunner` guessed the kind of a statement from its first word, and ended the transaction in which it pages through a query with a rollback.

**Fix.** The parser says what kind a statement is, for COPY as well. Only queries get that transaction, and it is committed.

**Test.** `CommandOutcomesTest.aChangeThatBeginsWithWithIsPublished` and `setConfigHoldsForTheNextStatement`.
