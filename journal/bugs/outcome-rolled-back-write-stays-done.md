# system.jobs said `done` of a write that was rolled back

**Scripts.** `outcome-rolled-back-write-stays-done`

**Found by.** The author of [the list of promises](../promises-audit.md#where-the-documents-promise-less), as its weak spot W8.

**How it showed.** After BEGIN, INSERT and ROLLBACK the table had no such row, and the INSERT was `done`, like one that had been committed. This is W8 of [the promises](../promises-audit.md#where-the-documents-promise-less).

**Cause.** A write's row is final when its statement returns, and nothing tied it to the end of its transaction.

**Fix.** The catalog remembers which jobs are private writes (`PrivateWriteLog`). If their workspace is closed without being published, for whatever reason, they are shown as `cancelled`, with the error
"its transaction was rolled back". While the transaction is open they are `done`, as their client was told (P27).

**Test.** `TransactionsTest.aWriteThatIsRolledBackIsNoLongerDone` and `aSnapshotKeepsWhichWritesAreRolledBackAndWhichStillMayBe`.

**Cost.** `ImageHeader.private_writes` is new in cluster version 5. It has up to 500,000 entries, as many as the history, which would take some 40 MB of a member's heap. Writes that were rolled back before that version stay `done`.
