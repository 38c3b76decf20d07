# A drain never ended after another worker was lost

**Scripts.** `replica-drain-stuck-on-deletion-vector`

**Found by.** The review before the fixes began.

**How it showed.** The data files of a table with deleted rows left the drained worker, and their deletion vectors never did.

**Cause.** A vector's home was the list of its data file's holders, in which a dead worker stays for ever.

**Fix.** A vector has the home of its data file ([see there](replica-rebalance-parts-file-from-vector.md)).

**Test.** `ReplicaTrackerTest.aWorkerThatIsLostForGoodKeepsNoDeletionVectorOnADrainedOne`.
