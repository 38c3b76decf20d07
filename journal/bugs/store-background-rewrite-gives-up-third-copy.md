# A split or a REGROUP turned three copies into two

**Scripts.** `store-background-rewrite-gives-up-third-copy`

**Found by.** A model that tested copies and repair.

**How it showed.** One worker's disk was full while the system regrouped a table that had three copies. The other two disks were then lost, and with them the table.

**Cause.** Only a compaction had to keep the number of copies. A rewrite was published with two, like a new output.

**Fix.** The commit of every change of layout needs as many machines as the files that it replaces (`ReplacementCopies`), and the coordinator awaits those copies first.
The system plans no split or REGROUP that could not get them. That differs for a user's own statement in one case: with only two machines up, it goes ahead, since
jobs must not wait for an absent worker, and `min_copies` is then two already. We considered exempting users' statements altogether, but a REGROUP by hand loses the table in just the same way.

**Test.** `CatalogCommitTest.aChangeOfLayoutKeepsTheThirdCopy` and the test after it. The script stays, because only it has a disk that is full.

**Cost.** A change of layout ends when its third copies are synced, and fails with 53000 if a third machine is up but none takes them. The rule holds from cluster version 7, so that older logs replay as they ran.
