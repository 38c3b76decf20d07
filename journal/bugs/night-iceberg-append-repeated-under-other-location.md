# An Iceberg append was repeated through another location

**Found by.** A model that tested nights.

**How it showed.** An INSERT that was corrected to name its table through another location was added to the first.

**Cause.** A step's target was looked up in the record by its spelling.

**Fix.** Targets go by UUIDs too, so the correction is stale.

**Test.** `NightEvidenceTest.anAppendIsNotRepeatedThroughAnotherLocation`
