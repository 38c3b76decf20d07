# A coordinator that is paused in the commit of an Iceberg CREATE TABLE creates the table again, if it wakes after that was created and dropped

**Scripts.** `external-iceberg-create-after-drop`, which is open, and `external-iceberg-jdbc-create-after-drop`

**How it showed.** The coordinator is paused as it writes the table's metadata. Another finishes the job, another engine drops the table, and the first wakes.

**Cause.** The only condition that an Iceberg catalog checks for a new table is that its name is free, and it keeps no trace of a dropped one.

**Fix.** In a JDBC catalog the table is created under a name that is used once, and publishing renames it, which can succeed only once. A late creation makes only a provisional table, which
its coordinator drops. The job's end drops any that a dead coordinator has left. This also keeps a new owner from creating a table again that was created and dropped before the takeover.

**Attempt.** It is still open for REST catalogs, and the script now shows that. The same steps were considered there and rejected. Renaming is an optional part of the protocol, and a server may let a user create tables
who can neither rename nor drop them. That shows only once the provisional table exists, and each CREATE would then leave one behind for good. The protocol has no other condition for a new table than that its name is free.

**Test.** The JDBC script is the first one unchanged, and stays: only a real pause within the commit shows the bug. The new steps are covered by `IcebergWriteTest.aCoordinatorThatWakesDoesNotCreateADroppedTableAgain` and `aTableWhoseNameIsTakenAtTheLastMomentLeavesNothingBehind`. The REST script is expected to fail.

**Cost.** Other engines can see the provisional table for a moment. It stays if its coordinator dies just then and the job never gets to publish. `Publication` has the case `IcebergRename` (version 5).
