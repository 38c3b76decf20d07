# A test waited for a third copy that only repair makes

**Found by** a model that ran the tests in a fresh clone.

**How it showed.** In `PatchedOutputsTest.aPatchIsGivenUpBeforeItsRowIdsMove`, `min_copies` was once not 3 for a minute after an INSERT and a DELETE, with no fault.

**Cause.** A deletion vector goes to [the listed holders of its file](../fresh-files.md#deletion-vectors-of-fresh-files). If the DELETE begins before the INSERT's third copies are listed, the vector gets its third from repair.
The test's cluster runs no repair. In 60 runs on a busy machine, 17 left vectors on two workers, and none left a data file so. No copy is lost in a real cluster.

The wait had been added because a patch once shuffled twice the bytes of a full run. That did not recur: in 50 of those runs the patch was sent while copies were unlisted, and it shuffled exactly as much. Its cause is still unknown.

**Fix.** The test also waits for the third copies before its DELETE, and a failure prints the value and every file's holders.

**Test.** `ReplicaTrackerTest.aDeletionVectorFollowsAThirdCopyThatWasListedAfterIt` covers the repair.
