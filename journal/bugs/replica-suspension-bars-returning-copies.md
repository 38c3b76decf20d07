# While deletion was suspended, a file could never return to a worker that it had left

**Scripts.** `replica-suspension-bars-returning-copies`

**Found by.** A tester of the operator's commands.

**How it showed.** At cluster version 4, after the backup that an upgrade begins with, one of three workers was drained and let back in. Tables stayed at two copies, and after the loss of a machine at one, although two machines were up.
When that disk failed too, `catalog resume` deleted the last intact copy. The time between a restore and `resume` was like that too.

**Cause.** A worker cannot hold a file again until it has deleted its revoked replica. While collection was suspended it was never told to. Afterwards it was told to, whatever had become of the other copies.

**Fix.** Revoked replicas of live files are deleted during a suspension too. A backup needs only the file, and a restored catalog has forgotten all earlier revocations.
And no revoked replica of a live file is deleted while none of its holders serves. Repair does not use such a replica, but it stays on its disk.

**Test.** `ReplicaTrackerTest.whileCollectionIsSuspendedAWorkerCanStillGetAFileBack` and `aRevokedReplicaIsKeptWhileNoHolderServes`. Both fail without the fix. The script held, and was removed.

**Cost.** None in formats: only the answer to a query changes, so it holds at any cluster version, once the catalog's leader runs this release.
