# An unfinished erasure ended later versions

**Scripts.** `history-pending-erasure-ends-later-versions`

**Found by.** A model that tested backups and history.

**How it showed.** After a COMPACT beside a transaction, a DROP or a DELETE could not be undone.

**Cause.** While files were left to rewrite, every change ended all versions that had removed rows.

**Fix.** An erasure ends only versions below its mark. A later one whose files it had not reached stays, and `system.unerased_copies` names it. If that version is brought back, the erasure goes on.

**Cost.** The erased bytes stay in such a version's files, unreadable, until it ends.

**Test.** `HistoryFollowsTableTest.aMistakeDuringAnErasureCanBeUndoneAndItsVersionIsNamed`.
