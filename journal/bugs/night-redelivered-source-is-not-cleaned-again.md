# A report was computed from a source that had not been cleaned

**Found by.** A model that tested nights.

**How it showed.** A night deleted bad rows from its source. After a new delivery, only the report ran again, and the exit code was 0.

**Cause.** A change to a job's own target was taken to build on its output.

**Fix.** The reader is stale until `--rerun`. A write without a receipt does not show whether it replaced the table, so repeating the edit could apply it twice.

**Test.** `NightInputsTest.aSourceThatIsDeliveredAnewIsNotReadUncleaned`

**Cost.** Any session's write to a table that the night edits in place, even a harmless one, costs its readers a `--rerun`.
