# A COPY to one file discarded other jobs' pending files

**Scripts.** `external-copy-discards-other-jobs-file`

**Found by.** The review before the fixes began.

**How it showed.** A COPY to `report.csv.gz` failed with 58P01 when one to `report.csv` ended.

**Cause.** The URL was used as a prefix.

**Fix.** Only the token that the task reported is discarded.

**Test.** `CopyToLocationTest.aCopyToOneFileLeavesOtherPendingFilesAlone`

**Cost.** A task that finished a single file but was not heard from leaves it pending.
