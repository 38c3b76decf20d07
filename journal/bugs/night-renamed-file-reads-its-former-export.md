# A renamed file read its own former export

**Found by.** A model that tested nights.

**How it showed.** Its load and its COPY's URL were corrected as well, and the table got the exported rows again.

**Cause.** The old export was the work of a file that had been left out, which a new step may read.

**Fix.** A new step that reads or writes what a left-out one has written makes the night stale, outside the cluster too. `--absent undo` withdraws the export, which is then passed over.

**Test.** `NightIdentityTest.aRenamedFileDoesNotReadItsFormerExport`
