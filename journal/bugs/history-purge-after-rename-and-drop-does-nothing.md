# PURGE TABLE missed a table that one transaction had renamed and dropped

**Scripts.** `history-purge-after-rename-and-drop-does-nothing`

**Found by.** A model that tested the fixes to the history.

**How it showed.** After a swap in one transaction, `PURGE TABLE t_old` succeeded and kept every version.

**Cause.** The history knew only published names.

**Fix.** A dropped table records the name that its transaction had given it. PURGE TABLE and UNDROP find it under that, and as before under its last published name.

**Cost.** A new field in the history. Such a table's comments and grants count towards the 4 MB of open transactions, if they take over 4 KB.

**Test.** `HistoryFollowsTableTest.aTableThatOneTransactionRenamesAndDropsIsFoundByItsLastName` and `aPurgeReachesWhatItsTransactionHasDropped`.
