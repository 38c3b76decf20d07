# A member without its term file never started again

**Scripts.** `raft-lost-term-file-blocks-member`

**Found by.** The review before the fixes began.

**How it showed.** It logged "NOT_FORMATTED" once a second, and after a power cut the other two waited for it.

**Cause.** Only an empty file was restored.

**Fix.** Rejoining voids every earlier term and vote, so the file is never needed across a start. It is now written afresh at every start, with the
term of the last entry. A damaged one therefore no longer costs a member its log, nor keeps a lone member from starting.

**Test.** `RaftReplicaTest.aMissingTermFileIsRestored`. `CatalogServerTest.aMemberWhoseVoteCannotBeReadCatchesUpFromNothing` became
`aMemberWhoseVoteCannotBeReadKeepsItsLog`: it has the same fault and checks the same table, and now requires that the log is not set aside.
