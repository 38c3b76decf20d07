# Corrections failed at a RENAME

**Found by.** A model that tested nights.

**How it showed.** A night failed if the new name in a RENAME was corrected, a table was added to a schema that it renames, or the reader of a renamed temporary table was corrected.

**Cause.** The first was undone under the old name only. In the second, the RENAME was replayed with its former members. In the third, the job ended before the last use of the new name.

**Fix.** The first two are stale, since nothing is put back across a RENAME. A temporary table's job lasts until the last use of any of its names, so the third is mended.

**Test.** `NightEvidenceTest.aCorrectionAroundARenameDoesNotFail`
