# Ordinary loads could not be mended (three are open)

**Found by.** A model that tested nights.

**How it showed.** Five nights failed for good or were stale after their source was corrected.

**Cause.** A COPY met the night's own folder (42710), and a LIKE counted as reading the rows of the table that the night then swaps out. For the other three, see below.

**Fix.** The COPY's rerun gets OVERWRITE, under the usual check for others' files. A LIKE may run again if its template has the columns that it had.

The others stay stale, with nothing changed, because no receipt shows their reruns to be safe. Nothing was built for them.

| Night | What a rerun could do | What a receipt would need |
|---|---|---|
| INSERT into a stage, load, TRUNCATE the stage | Leave out rows that were in the stage before the first run | That the table was empty |
| DROP SUBPARTITION, INSERT | Double the rows that went to other subpartitions | The subpartitions that an INSERT wrote |
| REPLACE SUBPARTITION that reads its own table | Read its own earlier output | The subpartitions that a job read |

**Test.** `NightInputsTest.anExportOrASwapIsMended`. The script `night-ordinary-loads-cannot-be-mended` has the rest.
