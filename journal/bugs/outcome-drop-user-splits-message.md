# A message that failed at or after a DROP USER left the statements before it published

**Scripts.** `outcome-drop-user-splits-message`

**Found by.** [A review of the fixes to outcomes](outcome-review.md).

**How it showed.** `DELETE FROM t; DROP USER nobody` gave 42704, and the rows were gone. So they were after `DELETE FROM t; DROP USER eve; SELECT 1 / 0`.

**Cause.** DROP USER sees only what is published, so the message was committed before it, whatever came of it.

**Fix.** `UserDropCheck` foresees the refusals in the transaction's own view. A DROP USER that passes is run after the message's COMMIT (`PostponedUserChanges`), and so is a CREATE USER of
the same name. If it fails there after all, in a race with the user's own CREATE TABLE, the error is 40003 and says what was published.

A message that went on to name the new user was at first still committed in two parts. Now a private change, such as a GRANT on a table or a change of owner, turns the DROP and the CREATE into one `ReplaceUser`.
The name then means the new user on the transaction's copies, which lose the old one's grants, and COMMIT replaces the user in the step that publishes them (`TransactionUserChanges`). The old user never has the new rights.
ALTER USER, and grants on ALL TABLES or a location, are checked at once and wait behind the CREATE.

**Test.** `TransactionsTest`: `aDropUserThatFailsPublishesNothingOfItsMessage`, `aMessageThatFailsAfterADropUserPublishesNothing`, `aMessageThatFailsAfterItHasNamedAReplacedUserPublishesNothing`,
`aReplacedUserHasOnlyWhatTheMessageHasGrantedSince` and `aUserIsNotReplacedAfterBecomingAnOwnerMeanwhile`. `aMessageCanReplaceAUser` has lost its last check, which asserted the 40003; the third test has that message.

**Cost.** Cluster version 5 adds the command `ReplaceUser`, and `successors` in a workspace's image. Until an upgrade is finalized, such a message is committed in two parts.
In `system.jobs` the DROP and the CREATE are one row, and a grant that waits is two.
