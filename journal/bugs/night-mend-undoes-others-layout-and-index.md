# A mend took back the layout and the indexes that the owner had declared since

**Scripts.** `night-mend-undoes-others-layout-and-index`

**Found by.** A model that tested nights.

**How it showed.** After a night had appended to a table, its owner gave that another layout, an index or a second layout. The mend published the table as it had been before, even for a user who could only insert and delete.

**Cause.** Such changes leave the rows as they are, and so were in no timeline. When the old files did not fit the present table, the whole old version was put back. A CREATE INDEX alone made them misfit, since it spells out the ids of the fields.

**Fix.** The catalog notes the latest change to each part of a table's design (`Redesign`), and `DesignCarrier` gives the branch those parts. The steps still run in the layout of their time, since that gives a REPLACE SUBPARTITION its meaning, and the rows then move to the present one. A mend that changes the columns and so cannot keep a layout is refused, unless it replaces the table. See [what a mend keeps](../mends-beside-others.md).

**Test.** `NightBesideOwnersTest.laterLayoutsAndIndexesStay` and its neighbours.

**Cost.** Such a mend copies the table twice. Changes of design from before the upgrade were not noted.
