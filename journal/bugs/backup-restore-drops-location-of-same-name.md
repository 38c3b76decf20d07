# A restore silently left out a location

**Scripts.** `backup-restore-drops-location-of-same-name`

**Found by.** A model that tested the operator's tools.

**How it showed.** Its URL and grants were missing if the new cluster had one of that name.

**Cause.** The new cluster's own location wins, since it may be the way to the backup, and nothing said so.

**Fix.** The command names it. Its grants are not carried over, since they could open the backup to users.

**Test.** `ClusterBackupTest.aBackupUnderLoadRestoresEveryRowIntoAClusterOfAnotherSize`.
