# A job could be done with one of its two copies on a dead worker

**Scripts.** None. It is W3 in the list of promises.

**Found by.** The author of [the list of promises](../promises-audit.md#where-the-documents-promise-less), as its weak spot W3.

**How it showed.** A worker that died after it had confirmed its replica counted at the commit, for the 6 seconds until it was declared dead.

**Cause.** The commit relied on the catalog's view of the workers alone.

**Fix.** `OutputCommitter` calls the holders just before each try, until two machines have answered for every file. Those that fail are left out, so
the file is copied again first. What remains cannot be closed: any check comes before the commit, and a disk that is lost between the two cannot be
told from one that is lost just after it. That is the one loss which two copies are promised to survive. A transaction's COMMIT
[makes the same calls](replica-transaction-commits-on-dead-holder.md).

**Test.** `OutputCommitterTest.aHolderThatHasDiedUnnoticedIsNotOneOfTheTwoMachines`.

**Cost.** One more round trip for each write, with a small call to each holder of its output.
