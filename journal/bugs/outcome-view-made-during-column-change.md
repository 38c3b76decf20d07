# A view that was created during a change of its table's columns read other columns, or none

**Scripts.** `outcome-view-made-during-column-change`

**Found by.** The review before the fixes began.

**How it showed.** A transaction swapped two columns' names, another session created a view before its COMMIT, and the view's values were swapped for
good. A CREATE VIEW and a RENAME COLUMN that were sent together could leave a view that cannot be read.

**Cause.** A change of names updated only the views that existed when it ran, and the catalog did not check that a new view's inputs were as it had
been bound to them.

**Fix.** A transaction's copy remembers its `Ancestor`: the published object, and when it was first renamed or its columns were. COMMIT fails with
40001 if a view of that object has been published since. The catalog rejects a CREATE VIEW whose inputs have other columns, and the coordinator binds
it again.

**Test.** `ViewRacesTest.aChangeOfNamesIsNotPublishedUnderAViewThatMissedIt` and `aViewIsBoundAgainIfItsTableChangesBeforeItIsStored`.

**Cost.** `Draft.ancestor` is new in the snapshots of cluster version 5, from which these rules hold.
