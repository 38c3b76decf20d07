# An erasure did not name the files from before an upgrade

**Scripts.** `upgrade-erasure-names-no-backup`

**Found by.** A model that tested upgrades.

**How it showed.** Until the upgrade was finalized, COMPACT left the rows on disk with no notice.

**Cause.** `UnerasedCopyFinder` was given only the operator's backups.

**Fix.** `ReplicaTracker.keptFiles` lists all that holds files back: backups, an upgrade, and a catalog restore that has not been resumed, which had the same fault.

**Cost.** A new field in snapshots.

**Test.** `ClusterVersionTest.anErasureNamesTheFilesThatAnUpgradeOrARestoreKeeps`.
