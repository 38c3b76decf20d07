# A backfill repeated its earlier dates

**Found by.** A model that tested nights.

**How it showed.** After one late row, each date ran the INSERTs of all earlier dates again.

**Cause.** A date's mend kept no version between its own write and the appends that it carried over.

**Fix.** It keeps that version, and earlier dates never run again.

**Test.** `NightReplayTest.aBackfillRunsEachDateOnceMore`
