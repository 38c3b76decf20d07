# A night stayed done after its input's name came to mean an older table

**Scripts.** `night-input-name-means-another-table`

**Found by.** A model that tested nights.

**How it showed.** A DROP uncovered the next table of the path, or a view took its place.

**Cause.** Only newer versions under a name were looked for.

**Fix.** A state has the object's id, and any other state is a change. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.aNameThatMeansAnotherTableIsAChange`
