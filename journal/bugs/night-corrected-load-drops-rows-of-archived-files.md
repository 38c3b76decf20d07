# A corrected load dropped the rows of archived files

**Found by.** A model that tested nights.

**How it showed.** After a file had been archived, naming the columns of its COPY removed that file's rows, with the exit code 0.

**Cause.** Only a step's own listing was checked for files that are gone, and a corrected statement is a new step without one.

**Fix.** `StepFiles.goneFor` also checks the listings of the steps that it corrects, unless the correction reads other files altogether.

**Test.** `NightEvidenceTest.aCorrectedLoadKeepsTheRowsOfAnArchivedFile`, and the next
