# A mend's clock ran backwards

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** A job got an earlier `now()` than the job before it, so a DELETE of future rows removed the load, and a report missed new rows.

**Cause.** Each step chose its clock alone. An added or resumed one got the present, and a correction that of the oldest corrected step of its table.

**Fix.** `StepClocks` chooses them for the whole night. A new step gets the clock of the earliest step after it that has run, and no step gets an earlier one than a step that it waits for.

**Test.** `NightClocksTest.twoCorrectedStatementsKeepTheLoadBetweenThem`, and the three after it
