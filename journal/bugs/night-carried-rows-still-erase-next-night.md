# Rows that were carried over still erased the next night's

**Found by.** A model that tested the fixes to nights.

**How it showed.** It took a RENAME, or a file that the command left out.

**Cause.** Only the reads of this command's jobs counted.

**Fix.** A RENAME and all the night's receipts count too.

**Test.** `NightInputsTest.rowsMayBeCarriedOverByARenameOrByAnotherFile`
