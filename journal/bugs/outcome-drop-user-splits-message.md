# A message that failed at or after a DROP USER left the statements before it published

**Scripts.** `outcome-drop-user-splits-message`

**How it showed.** `DELETE FROM t; DROP USER nobody` gave 42704, and the rows were gone. So they were after `DELETE FROM t; DROP USER eve; SELECT 1 / 0`.

**Cause.** DROP USER sees only what is published, so the message was committed before it, whatever came of it.

**Fix.** `UserDropCheck` foresees the refusals in the transaction's own view. A DROP USER that passes is run after the message's COMMIT (`PostponedUserChanges`), and so is a CREATE USER of
the same name. If it fails there after all, in a race with the user's own CREATE TABLE, the error is 40003 and says what was published.

**Attempt.** One form is still committed in two parts: a message that writes, drops a user, creates one of the same name, and then names that user, as in a GRANT or as the owner of a schema. That needs the new user in the
catalog, and so the old one gone. Dropping at once, without a COMMIT, would fail for an owner, and would conflict with the message's own copies of tables on which the user has rights.
A full fix needs users in workspaces. A later error of such a message is now 40003, and no longer claims that nothing was published. The script has been narrowed to this form.

**Test.** `TransactionsTest`: `aDropUserThatFailsPublishesNothingOfItsMessage`, `aMessageThatFailsAfterADropUserPublishesNothing` and `aMessageCanReplaceAUser`.
