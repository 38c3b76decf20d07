# A night missed a namesake below its view, and a new key behind its LIKE

**Found by.** A model that tested the fixes to nights and batches.

**How it showed.** The mended night kept its old rows and exited with 0.

**Cause.** The check of a name's meaning left out `.columns:` reads, and their digest left out constraints.

**Fix.** Both are included. A new constraint on a table now also runs the CREATE of its view again.

**Test.** `NightReceiptsTest.aViewFollowsTheNewMeaningOfAName` and `aLikeFollowsANewKey`
