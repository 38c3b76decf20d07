# A night's view went on reading a source that had been swapped out

**Found by.** A model that tested the operator's tools.

**How it showed.** The source was corrected by two RENAMEs. The view's reader ran again on the old rows, and the night exited with 0. A view of `*`, LIKE and WITH NO DATA also missed an added column.

**Cause.** Receipts, which had brought this, held only what a job pins. These statements pin nothing.

**Fix.** A receipt also has the objects from which a job defines another, with a digest of their columns. The job runs again if somebody else has changed such an object and its columns differ, or a view's table has lost its name. Counting them as ordinary reads would have made `CREATE TABLE stage (LIKE facts)` stale after every append to `facts`.

**Test.** `NightReceiptsTest.whatIsDefinedByATableFollowsItsSwapAndItsColumns`, `butNotItsRows`
