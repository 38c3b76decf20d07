# A DROP USER that failed left the statements before it published

**Scripts.** `outcome-drop-user-splits-message`

**How it showed.** `DELETE FROM t; DROP USER nobody` gave 42704, and the rows were gone.

**Cause.** DROP USER sees only what is published, so the message was committed before it, whatever came of it.

**Fix.** Partial. `UserDropCheck` foresees the refusals in the transaction's own view, and then nothing is committed. **Still open:** a statement that fails after a DROP USER that
succeeded. Users are not kept in workspaces, and refusing `DROP TABLE u; DROP USER eve` would refuse what PostgreSQL accepts.

**Test.** `TransactionsTest.aDropUserThatFailsPublishesNothingOfItsMessage`, and the script for what is open.
