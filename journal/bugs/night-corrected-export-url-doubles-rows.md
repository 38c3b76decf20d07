# A job ran again on the export of a corrected COPY

**Found by.** A model that tested the changes to how nights watch their inputs.

**How it showed.** A night loaded `in/*.csv` and exported `in/all.csv`. Once that URL was corrected, or the command left out the file with the COPY, the load ran again and doubled its rows, with the exit code 0.

**Cause.** Only the COPYs in the command's files told which files were the night's own. The old export counted as a late file.

**Fix.** `ExternalChanges` also takes exports from the night's receipts. That of a withdrawn later COPY is no change while it is as the COPY left it. A job that would read it, or the later export of a file that the command leaves out, is stale. So is one that would read a withdrawn earlier export after a new COPY. A COPY whose outcome is unknown has no receipt, and is not covered.

**Test.** `NightChangesTest.anExportWhoseUrlIsCorrectedIsNoLateFile` and the three after it

**Cost.** A listing for each such export near an input. To read one on purpose takes `--rerun FILE:LINE`.
