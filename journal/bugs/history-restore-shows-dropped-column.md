# After a RESTORE, a view of a later column showed its dropped namesake

**Found by.** A model that tested backups and history, from the code. The model that fixed it found the second case.

**How it showed.** The view showed the dropped values if version 6 had made the DROP and the ADD, or if a CREATE OR REPLACE had followed them.

**Cause.** The migration traced only renamed columns. RESTORE told columns apart by their ids in the files, which a replacement numbers anew.

**Fix.** The migration gives a dropped column an id of its own. RESTORE goes only by the ids that views use, and gives a column that returns its former id. So undoing the RESTORE also mends the view.

**Test.** `ClusterVersionTest.aViewShowsNoColumnThatVersion6DroppedBeforeItAddedANamesake`, and `TableHistoryTest.aReplacementDoesNotMakeALaterColumnItsDroppedNamesake`.
