# An erasure named no temporary or uncommitted clone

**Scripts.** `access-erasure-misses-private-clone`

**Found by.** A model that tested rights.

**How it showed.** Another user went on reading the erased row.

**Cause.** Clones were found by their entries in the history, which only published tables have.

**Fix.** The others are found by their origins.

**Test.** `HistoryRightsTest.anErasureNamesPrivateClones`
