# Portals ran in a failed transaction and after a rollback, and READ ONLY could be taken back

**Scripts.** None; [a hunt](outcome-hunt.md) found these by sending the same messages to PostgreSQL.

**Found by.** [A hunt in sessions, keys and transactions](outcome-hunt.md).

**How it showed.**
- In a failed transaction, Execute gave the rows of an open portal, so a cursor had lost them after ROLLBACK TO. Parse and Bind succeeded, and EXECUTE gave 26000. All must give 25P02.
- A write that was bound after a savepoint still ran after ROLLBACK TO. One that was bound before a SET of `search_path` wrote the table of the new path.
- `BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE` was accepted, and the transaction then wrote. PostgreSQL gives 25001.
- `DECLARE c ...; FETCH c` in one message was refused with 25P01, and `MOVE 0` said 0 while the cursor was on a row.

**Cause.** Only a statement that reached the session was checked against its transaction's state, and the gateway answers these by itself. A write's names are resolved when it runs.

**Fix.** Parse, Bind, Execute and each statement of a simple query ask the session first. A rollback closes the writes that it finds bound, and one whose path has changed since its Bind gets 55000.
A message that declares a cursor is a transaction. READ ONLY stays once a query has run or a savepoint is set.

**Test.** `PostgresWireProtocolTest`: `aFailedTransactionRunsNoPortalAndPreparesNothing`, `aBoundWriteDoesNotRunAfterItsMeaningHasEnded` and `aCursorLastsForTheMessageThatDeclaresIt`.
`TransactionsTest.aReadOnlyTransactionThatHasBegunItsWorkStaysReadOnly`, and for MOVE, `JdbcDriverTest.moveZeroTellsWhetherTheCursorIsOnARow`.
