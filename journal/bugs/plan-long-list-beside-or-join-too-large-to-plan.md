# A long list beside a join's OR could not be planned

**Found by.** A model that tested the core. It came with [the fix for guards before an OR](plan-join-on-or-with-cast-tests-every-pair.md).

**How it showed.** A LEFT JOIN on `code NOT IN (60,000 constants) AND (eight branches)` was refused with 54001. d6fb2cd8 planned it.

**Cause.** `JoinBounds` copied the list into every branch, and then walked it for each value that it looked at.

**Fix.** The bounds are derived from the branches alone, and the guards are put around them last.

**Test.** `JoinBoundsTest` counts the walks, which no longer grow with the branches.
