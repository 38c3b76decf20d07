# An Iceberg INSERT was appended twice once its snapshot had been expired

**Scripts.** `external-iceberg-expired-snapshot-appended-twice`

**Found by.** The review before the fixes began.

**How it showed.** The coordinator died after the commit, another engine expired the snapshot, and the new owner ran the job again.

**Cause.** No snapshot of the job was taken to mean no commit.

**Fix.** A commit goes ahead only on a history that reaches back to the snapshot before its first try. Otherwise the job is done if the table has its
files. If those have been rewritten too, nothing can tell, and the job ends with 40003 and appends nothing.

**Test.** `IcebergWriteTest.aJobWhoseSnapshotIsExpiredBeforeTheTakeoverAppendsOnce`
