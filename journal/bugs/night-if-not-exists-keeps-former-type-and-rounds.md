# IF NOT EXISTS kept a night's former table

**Found by.** A model that tested the fixes to nights and batches.

**How it showed.** After a correction of its type, or of the source of its LIKE, values stayed rounded and the night exited with 0.

**Cause.** Only a CREATE from a query asked for a new table.

**Fix.** `RerunTrial.checkFormerDefinition` makes the job stale until `--rerun`. The table is not replaced, since such a table often holds the rows of many nights. A receipt does not keep the definition, so any correction of the job that made the table costs a `--rerun`. A source whose types change only as the night makes it anew, by the same text, [was mended later](night-if-not-exists-misses-remade-source.md).

**Test.** `NightReceiptsTest.anIfNotExistsDoesNotPassOverTheNightsFormerTable`
