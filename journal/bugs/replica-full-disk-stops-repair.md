# Files that belonged on a full disk never got their third copy

**Scripts.** `replica-full-disk-stops-repair`

**Found by.** The review before the fixes began.

**How it showed.** With one of five workers unable to write, `min_copies` stayed 2 on an idle cluster.

**Cause.** Repair forgot a refusal, and the catalog offered the same target every second.

**Fix.** `FailedRouteTracker` remembers the routes on which copies failed, for 30 seconds at first and two minutes at most. Repair prefers another
source, and names the routes in `FindRepairs`. Once two sources have failed, or the only one, a worker on another machine stands in for the target. So
it does while a target has yet to delete a revoked replica. When the target takes copies again, the file goes home. A repair that nobody can take is
listed last, so it holds up no other.

**Test.** `RepairAroundFaultsTest.aThirdCopyGoesElsewhereWhileItsTargetCannotWrite`, and
`ReplicaTrackerTest.anotherMachineStandsInForAMemberThatTakesNoCopy`.

**Cost.** Such a file is copied twice. `FindRepairs.failed_routes` is new in cluster version 5; before that, repair only changes the source.
