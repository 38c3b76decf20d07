# COMPACT failed for good if no worker had all the files of one task

**Scripts.** None; it was a lead of the review.

**Found by.** [A review of the fixes to jobs](job-review.md), by reading.

**How it showed.** In the catalog's test, two files that one task had written into an unpartitioned table lay on different workers, and repair saw nothing to do. Only a worker that has both can compact them.

**Cause.** Repair kept each file of an unpartitioned table around its own holders.

**Fix.** The files that one task wrote into one partition follow the first of them.

**Test.** `ReplicaTrackerTest.theFilesOfOneTaskAreBroughtTogetherSoThatTheyCanBeCompacted`

**Cost.** A file whose copy went to a stand-in is moved once, from spare capacity.
