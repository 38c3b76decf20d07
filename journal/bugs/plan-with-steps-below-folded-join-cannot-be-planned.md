# WITH steps below a folded join could not be planned

**Found by.** A model that tested the limits of statements.

**How it showed.** Twenty steps that each read the one before twice were refused as too large to plan.

**Cause.** `FoldVerifier` entered a shared subplan once for each different list of what had been read on the way, and no two ways were alike.

**Fix.** It enters only subplans that have a fold, and remembers only what was read of their own columns.

**Test.** `LongChainsTest.stepsThatAreReadTwiceBelowAFoldedJoin`
