# A fault that passed could cost a file all its good copies

**Scripts.** None. It was found by the review of `replica-unopenable-file-counts-as-copy`, whose fix made it likelier.

**Found by.** [A review of the fixes to stored files](replica-review.md).

**How it showed.** While no holder could read a file, as after a wrong change of permissions, all its replicas but one were given up. Their workers
deleted them once the fault had passed. The one that was left had not been read, and was the only copy even if it was really damaged.

**Cause.** A damaged replica was given up as soon as another holder was up.

**Fix.** The scrubber, repair and the removal of surplus all ask `ReplicaVerifier`, which names a damaged replica only after another holder has read
its own. A job names none of a table's file that it could read nowhere.

**Test.** `RepairAroundFaultsTest.noReplicaIsGivenUpWhileNoHolderCanReadTheFile` and `aDamagedReplicaIsGivenUpOnceAnotherHasBeenRead`, and
`JobFaultToleranceTest.noCopyIsGivenUpByAJobThatCouldReadNone`.

**Cost.** One more read for each damaged replica. A file that is damaged on all its holders keeps its `min_copies`. A second layout of which that is
true is built again when a job meets the damage, and no longer when the scrubber does.
