# A message could no longer replace a user and that user's schema, and ROLLBACK TO left a user behind

**Scripts.** None; [the review](outcome-later-review.md) found both.

**Found by.** [A review of the later fixes to outcomes](outcome-later-review.md).

**How it showed.** `DROP SCHEMA eve CASCADE; DROP USER eve; CREATE USER eve; CREATE SCHEMA AUTHORIZATION eve` got 2BP01. And after a write and a DROP USER in one message,
`BEGIN; SAVEPOINT p; CREATE USER eve; ROLLBACK TO p; COMMIT` succeeded, and created the user.

**Cause.** [Postponing DROP USER](outcome-drop-user-splits-message.md) missed that CREATE SCHEMA names a user, so the schema went to the old one. Savepoints did not count postponed statements.

**Fix.** CREATE SCHEMA is treated as GRANT is. A postponed statement counts as a write, so ROLLBACK TO over it is refused (0A000) as over any other.

**Test.** `TransactionsTest`: `aMessageCanReplaceAUserWithThatUsersSchema` and `rollbackToDoesNotPretendToUndoAUserWhoWaitsForTheCommit`.
One case of `aMessageThatFailsAfterADropUserPublishesNothing`, a schema for a dropped user, now expects PostgreSQL's 42704 in place of 2BP01. Its other checks are the same.
