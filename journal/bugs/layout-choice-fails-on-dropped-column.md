# A round of choosing layouts failed on a column that had just been dropped

**Found by.** A model that tested plans and limits.

**How it showed.** An ArrayIndexOutOfBoundsException in `SecondLayoutSizeEstimator.buildCost`. The cause below was read from the code, and not reproduced on a cluster.

**Cause.** The list of layouts is read before the tables, so a lagging layout could name a field that its table no longer had.

**Fix.** Such a layout is left to the next round.

**Test.** `SecondLayoutChooserTest.aLayoutWhoseTableHasJustLostColumnsIsLeftAlone`.
