# A catalog restore ended the way back from an upgrade

**Scripts.** `operator-catalog-restore-ends-way-back`

**Found by.** A model that tested the operator's commands.

**How it showed.** `catalog resume` deleted the files from before an upgrade that had not been finalized.

**Cause.** The restored image dropped the upgrade's pin.

**Fix.** It keeps the pin.

**Cost.** An upgrade that was finalized after the backup has to be finalized again.

**Test.** `ClusterVersionTest.aRestoreDoesNotFinalizeAnUpgrade`.
