# A job gave up a file's copies in favour of one that it had not read

**Scripts.** None. It is a sibling of `replica-passing-fault-drops-good-copies`.

**Found by.** [A second review of the fixes to storage](storage-second-review.md).

**How it showed.** One holder of a file had just died, and the others could not read theirs. A query then had all replicas given up but the dead worker's. If the others' fault passed, they deleted
good copies, and one lost disk lost the table.

**Cause.** A job held its report back only if its tasks had failed on every holder that the catalog thought alive. A holder that did not answer, or that no task got to before the job ended, counted as good.

**Fix.** `ReplicaReporter` names the replicas of a table's file only after another holder has read its own in full, as the scrubber and repair do.

**Test.** `JobFaultToleranceTest.noCopyIsGivenUpForThatOfAHolderWhichHasDiedUnnoticed`, which without the fix leaves only the dead holder. `noCopyIsGivenUpByAJobThatCouldReadNone` now shares its waiting with that test, and checks the same.

**Cost.** One more read of each file that a job finds damaged.
