# A file that was mended alone read what a later one had cleared

**Found by.** A model that tested the fixes to nights.

**How it showed.** A report that was done was made again, empty.

**Cause.** The TRUNCATE of a file that the command left out passed for a correction.

**Fix.** The job is stale, unless that file also wrote the table before the job read it.

**Test.** `NightInputsTest.aFileThatIsMendedAloneDoesNotReadWhatALaterOneHasCleared`

**Cost.** A correction that is sent under the night's own name needs a `--rerun`.
