# A join went on computing one input after the other had turned out empty

**Scripts.** `limits-join-with-empty-input-runs-on`

**Found by.** A model that tested plans and limits.

**How it showed.** A query that PostgreSQL answers at once ran for hours.

**Cause.** Only stages that had not started were skipped.

**Fix.** After each wave, a running stage whose readers are all needless is stopped, and replaced by one without rows. Its exchanges are still charged in full.
That alone left the script failing, since its empty input is read in place and was never measured. A small scan now runs early if the other input has a join that is expected to return billions of rows.

**Test.** `AdaptiveExecutionTest.aRunningStageIsStoppedOnceItsRowsCanOnlyMeetAnEmptyInput`.
