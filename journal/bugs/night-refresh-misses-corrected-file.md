# A REFRESH did not notice a corrected file

**Found by.** `MendedNightsFuzzTest`, with the seed 12035.

**How it showed.** A materialized view read a CSV file, and a night refreshed it. After the file was corrected, the view kept its old rows, and the exit code was 0.

**Cause.** A step's files were those in its own text and in the views that it reads. A REFRESH does not read its view.

**Fix.** A REFRESH has the files of its view's query, and the view's readers no longer have them.

**Test.** `NightChangesTest.aRefreshFollowsTheFilesOfItsView`
