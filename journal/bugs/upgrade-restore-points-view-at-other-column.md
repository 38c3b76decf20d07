# RESTORE past a rename from before the upgrade left a view on another column

**Scripts.** `upgrade-restore-points-view-at-other-column`

**Found by.** A model that tested upgrades.

**How it showed.** A view showed the column that it was to hide.

**Cause.** Version 6 kept no column ids with its versions, so RESTORE took the present ones.

**Fix.** `KeptColumnIdsMigration` traces each renamed column back through the kept versions. It cannot tell a transaction that replaced a table by one with another order of columns, and then altered it, from an ALTER alone.

**Test.** `ClusterVersionTest.aViewFollowsARestorePastARenameOfVersion6`.
