# A job whose temporary table was lost with its coordinator was told that the table does not exist

**Scripts.** `outcome-lost-temporary-table-told-missing`

**Found by.** [The promise check](../promise-check.md), with seed 303.

**How it showed.** In the promise check with seed 303: 42P01 for a valid statement that was under way when its coordinator was declared dead.

**Cause.** Only the resolution of names asked whether the session's temporary tables had been lost. A job that was planned again found its table missing.

**Fix.** The catalog asks the same when it hands out a temporary table for planning. The job fails with 58030, since it is known to have published nothing, and with the reason. The session's next statements get 57P01.

**Test.** `KeyOutcomesTest.aJobThatLosesItsTemporaryTableIsNotToldThatItNeverExisted`.
