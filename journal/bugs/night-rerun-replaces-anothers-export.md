# A rerun replaced the files that somebody else had exported since

**Found by.** The model that built receipts, from the code.

**How it showed.** A mended night overwrote another session's later COPY. Tests then showed three more: a corrected COPY that was taken back kept the correction's rows, the first day of a mended backfill read the last day's file, and a corrected job read a file that its night had since replaced. All exited with 0.

**Cause.** A COPY's target had no place in receipts.

**Fix.** It is an object like a table, so the same rules decide. `ExportStates` gives it a state: a file's size and version, or the ids of the COPYs in a folder. The coordinator records that state with the job's end, shows the present one in `system.job_receipts`, and checks it before publishing. A note that the command leaves afterwards would have been simpler, but is lost with the command and may describe another's file. The check and the publication are two requests, which [left a gap](night-copy-replaces-file-that-appears-last.md).

The same was suspected of Iceberg tables. It cannot happen, since they can only be created and appended to, which `IcebergWriteTest` now checks. The notes of their fingerprints decided nothing, and are gone.

**Cost.** A field in `Finish`. A mend looks at each target. A file that was only touched, or that its location may not read, needs `--rerun`.

**Test.** `NightReceiptsTest.aRerunReplacesOnlyTheNightsOwnFiles`, and the four after it
