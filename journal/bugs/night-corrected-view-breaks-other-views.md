# A corrected view broke another's view

**Found by.** A model that tested the fixes to nights.

**How it showed.** A night dropped a column of its view that another view read, with the exit code 0.

**Cause.** A fix had let every rerun change the columns.

**Fix.** The command allows it only for a view that the night has made, and whose readers it goes on to make. It does not know of views that its user cannot see.

**Test.** `NightInputsTest.aCorrectedViewKeepsTheColumnsThatAnothersViewReads`
