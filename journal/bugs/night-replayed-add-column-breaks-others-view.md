# A replayed ADD COLUMN broke others' views of the column

**Scripts.** `night-replayed-add-column-breaks-others-view`

**Found by.** A model that tested nights.

**How it showed.** After a mend of only a source, a view of the added column failed with 42703, and the column had lost its comment.

**Cause.** Putting the table back ended the column, and the replay made one with a new id.

**Fix.** A column that a branch adds, renames or replaces into being gets the id and the comment of the published column of that name and type. COMMIT refuses a mend by which somebody else's view would still lose a column.

**Test.** `NightBesideOwnersTest.aColumnThatIsAddedAgainKeepsItsViewAndItsComment` and `aCorrectionThatWouldBreakAViewIsRefused`.

**Cost.** None.
