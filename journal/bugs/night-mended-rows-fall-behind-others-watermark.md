# A mend's new rows hid behind another job's watermark

**Found by.** A model that tested the fixes to nights, before any release had them.

**How it showed.** A repeated load stamped its new rows with the `now()` of its first run, so an incremental job of another night never loaded them. A watermark that got the time through a function or a view loaded rows twice.

**Cause.** Every step that ran again kept its first clock, unless its words looked like a watermark's.

**Fix.** Steps run at the present, as in 8d2475ac8. Clocks go back only in a mend that replays a later night.

**Test.** `NightClocksTest.rowsThatAMendLoadsAreNewerThanAnyMarkBeforeIt` and `aRepeatNeitherDoublesNorSkipsTheRowsOfAnIndirectWatermark`

**Cost.** A night's own DELETE by `now()` again removes what has ended since its first run. A mend that replays a later night still stamps its rows with the old time.
