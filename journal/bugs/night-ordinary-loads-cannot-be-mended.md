# Ordinary loads could not be mended

**Found by.** A model that tested nights.

**How it showed.** Five nights failed for good or were stale after their source was corrected.

| Night | Cause | Fix |
|---|---|---|
| COPY to a folder | It met the night's own folder (42710). | Its rerun gets OVERWRITE, under the usual check for others' files. |
| LIKE, load, swap | The LIKE counted as reading rows. | It may run again if its template has the columns that it had. |
| DROP SUBPARTITION, INSERT | Nothing showed that the INSERT had kept to that subpartition. | Its receipt names its subpartitions, and it takes the DROP along if that covers them. |
| REPLACE SUBPARTITION that reads its own table | Nothing showed that it leaves out its own earlier output. | [The coordinator checks its filters.](../nights-in-turn.md) |
| INSERT into a stage, load, TRUNCATE the stage | A rerun would leave out rows that were in the stage before the first run. | [The stage is put back](../night-mending.md) as the night found it. |

Rewinding has since replaced the first four fixes too.

**Test.** `NightInputsTest.anExportOrASwapIsMended`, and `NightsInTurnTest.aDayThatIsDroppedAndFilledOrCarriedOnIsMended` with the two after it. The script `night-ordinary-loads-cannot-be-mended` has the rest.

**Cost.** Up to 32 values in the receipt of an append.
