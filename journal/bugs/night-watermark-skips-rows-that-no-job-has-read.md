# A watermark moved past rows that no job had read

**Found by.** A model that tested the fixes to nights, before any release had them.

**How it showed.** The mark went to the present, while a stored upper bound, or a second load that `--ignore-changes` kept, stayed at the first run. No night loaded the late rows.

**Cause.** `Watermarks` took along only the mark's writer.

**Fix.** The reader is stale if such a step would stay behind.

**Test.** `NightClocksTest.aRepeatNeitherDoublesNorSkipsTheRowsOfAnIndirectWatermark` and `aMarkDoesNotMovePastALoadThatIsKept`
