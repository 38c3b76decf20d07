# A file that was mended alone read another night's rows

**Found by.** A model that tested nights.

**How it showed.** Finishing Monday with only the file that had failed, after Tuesday, emptied Monday's subpartition and billed Tuesday twice.

**Cause.** A work table was known only by a maker among the command's files.

**Fix.** `PreparedInputRule` goes by the night's receipts. The job that has yet to run is stale, and one that is done stays so. The same holds for an export, though without its file nothing tells which job reads it, so any job that reads files is stale.

**Test.** `NightInputsTest.aFileThatIsMendedAloneDoesNotReadAnotherNightsRows`
