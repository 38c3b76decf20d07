# An erasure did not name the catalog

**Scripts.** `access-erased-values-stay-in-catalog`

**Found by.** A model that tested rights.

**How it showed.** Erased keys stayed in range bounds, in the members' files and in later backups, and no notice said so.

**Cause.** COMPACT rewrites only the workers' files.

**Fix.** Its notice always names the catalog. The values themselves stay, and a range table's readers still see its bounds. To remove them would take new bounds, which other tables share, and a purge of every member's log.

**Test.** `HistoryRightsTest.anErasureNamesPrivateClonesAndTheCatalog`
