# A data file was moved away from its deletion vector

**Scripts.** `replica-rebalance-parts-file-from-vector`

**Found by.** The review before the fixes began.

**How it showed.** While workers were replaced, a table with deleted rows could not be read for as long as other tables were being moved.

**Cause.** Repair decided for a data file without its vector, and ranked the vector by its own, younger attempt.

**Fix.** `ReplicaGoal` decides once for a data file and its vectors of all live versions. They have one urgency, count as a copy only where they are
together, and no replica of either is surplus until the whole home has both. The catalog checks the same when it applies `DropSurplusReplicas`, which
also covers a vector that only a transaction has. A DELETE that commits just after its file has moved leaves no worker with both. That now counts as
no copy, and is repaired first.

**Test.** `ReplicaTrackerTest.aFileIsGivenUpOnlyForHoldersThatHaveItsDeletionVectorToo`.

**Cost.** From cluster version 5 on, `DropSurplusReplicas` is applied by the stricter rule.
