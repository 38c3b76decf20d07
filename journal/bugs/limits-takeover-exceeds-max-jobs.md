# A pool ran too many jobs after a takeover

**Scripts.** `limits-takeover-exceeds-max-jobs`

**Found by.** A model that tested limits and overload.

**How it showed.** After a coordinator's death, a pool with `max_jobs = 1` ran two.

**Cause.** Jobs are taken over sixteen at a time, oldest first. A waiting one took the place of a running one in a later batch.

**Fix.** From cluster version 7 the catalog hands running jobs over first. Two coordinators that adopt at the same moment still know of each other only by counts that are a quarter of a second old.

**Test.** `JobCommandProcessorTest` for the order, and `AdmissionOverloadTest.aRunningJobThatPassedManyOthersKeepsItsPoolsOnlyPlaceAfterATakeover` for the jobs that run.
