# An Iceberg CREATE TABLE that failed after a takeover could leave its provisional table in a JDBC catalog

**Scripts.** `external-provisional-table-left`. It was caused by [the rename](external-iceberg-create-after-drop.md).

**Found by.** [A review of the later fixes to external files](external-later-review.md).

**How it showed.** The coordinator is killed between creating the table `_stowage_...` and recording the publication, and the job then fails.

**Cause.** Only a job that has published drops what its earlier attempts have left.

**Fix.** The publication is recorded before the table is created, so the job cannot end until an owner has renamed or dropped it. The first owner notes the table's id in a file once it exists;
without that file, a later owner drops the table and runs the job again. A first owner that was paused, and creates it afterwards, sees that the job has given it up and drops it.

**Test.** `IcebergWriteTest.aJobThatFailsAfterATakeoverLeavesNoProvisionalTable`. The script stays, since only it stops a coordinator between the creation and the note.

**Cost.** One small file and a few requests for each CREATE, which can no longer be cancelled while the table is created. `IcebergRename.tableId` is empty in new records; older ones are settled as before.
