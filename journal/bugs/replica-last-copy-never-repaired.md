# A last copy stayed alone while its copyset could not be reached

**Scripts.** `replica-last-copy-never-repaired`

**Found by.** The review before the fixes began.

**How it showed.** Two members of a copyset sent heartbeats, but could not be called. A file that was down to one copy stayed so.

**Cause.** A member that serves counted as a copy to come, so no spare was offered.

**Fix.** Other machines stand in for members that take no copy ([see there](replica-full-disk-stops-repair.md)).

**Test.** `ReplicaTrackerTest.aLastCopyGoesToAnyMachineThatTakesItAndHoldsUpNoOtherFileIfNoneDoes`.
