# A watermark loaded late rows twice

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** A repeated night loaded the rows that had come since, but kept its mark at the time of its first run. The next night loaded them again.

**Cause.** The mark says how far the reader has read, and only the reader ran on newer inputs.

**Fix.** `Watermarks` finds a job that makes a comparison and names a column into which it, or a later job, stores the time. Both run at the present. After a later night the reader is stale.

**Test.** `NightClocksTest.aWatermarkLoadsEachRowOnce` and `aStampThatNoJobLooksAtIsNoWatermark`

**Cost.** This goes by the statements' words. A job that only looks like such a reader is stale without need, and a mark that is compared or stamped only inside a view or a function is not found. That matters only if the mark is stored by another job than its reader, or after a later night.
