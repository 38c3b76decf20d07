# A COMMIT undid another session's new definition of a layout, and its erasure of deleted rows

**Scripts.** `outcome-commit-undoes-erasure-and-layout`, which has been narrowed to the erasure.

**Found by.** A tester of keys and transactions.

**How it showed.** A transaction had updated a table. Another session dropped a layout and added another of that name, or compacted the table. After the COMMIT the old layout was back, and so was the file with a deleted row.

**Cause.** COMMIT swaps the whole copy in, unless the table has changed. Layouts were compared by their names, and a compaction is no change.

**Fix.** When a published table loses a layout that a user added, the open transactions that have a copy of it are told so. One that has done more than append fails with 40001, as the documents say.

**Test.** `TransactionsTest.aLayoutThatIsDroppedAndAddedAgainIsAConflictUnlessRowsWereOnlyAppended`.

**Cost.** It waits for cluster version 5. No format changes. A REFRESH LAYOUT within a transaction counts as such a loss if it changes the layout's bounds.

**The erasure stayed open for a release.** No query sees the deleted row. Failing the transaction would break P70, by which a compaction causes no conflict, and failing the COMPACT would refuse what works beside most transactions.
The catalog would have to note at COMMIT that an erasure was undone, and have the system repeat it, also if the committing coordinator dies. That was not built.
Two smaller ways were weighed against the code, and not built either. A job that the catalog records at COMMIT would not run: coordinators look for jobs without an owner only when their own list changes,
and a job that is taken over skips `DeletedRowEraser`, so it would erase only as much as one job can. A COMPACT that the committing session repeats would hold its COMMIT up for another user's compaction of the whole table, and be lost with its coordinator.
What was left was a mark on the table that maintenance acts on, and [that](../table-goals.md) closed it. The test is `ErasureTest.whatACommitBringsBackIsErasedAgain`.
