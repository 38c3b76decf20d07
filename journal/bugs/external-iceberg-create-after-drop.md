# A coordinator that is paused in the commit of an Iceberg CREATE TABLE creates the table again, if it wakes after that was created and dropped

**Scripts.** `external-iceberg-create-after-drop`, and `external-iceberg-jdbc-create-after-drop`

**Later.** It has since been closed: see [publishing only goes forward](../publishing-goes-forward.md).

**Found by.** [A review of the fixes to external files](external-review.md).

**How it showed.** The coordinator is paused as it writes the table's metadata. Another finishes the job, another engine drops the table, and the first wakes.

**Cause.** The only condition that an Iceberg catalog checks for a new table is that its name is free, and it keeps no trace of a dropped one.

**Fix.** In a JDBC catalog the table is created under a name that is used once, and publishing renames it, which can succeed only once. A late creation makes only a provisional table, which
its coordinator drops. The job's end drops any that a dead coordinator has left. This also keeps a new owner from creating a table again that was created and dropped before the takeover.

A REST catalog need not allow a rename, which shows only once a provisional table exists. There the table is registered from a metadata file, which the server must read when the request arrives.
Before the job ends, three commits move the table on to other files, and the first is deleted, so a late request fails. If registering fails for any reason, the table is created as before.

**Why no fix is possible** in a REST catalog that does not let Stowage register a table, or change its properties, and allows only creating. A creation may carry no condition but that its name is free, and after the drop the catalog is
as it was before. So it must answer the late request as it would have answered it in time. The script shows such a catalog.

**Attempt.** A fallback was built and run against Iceberg's own REST server, with registering refused: create the table under a provisional name and rename it, and only if that is refused drop it and create as before.
It was undone, since it is worse than the bug:

| Case | Tables afterwards, with the fallback | Without it |
|---|---|---|
| The rename is late, and the table has been dropped | none | |
| The creation is late, and the table has been dropped | the provisional one, with the job's rows | the table again |
| The creation is late, and nothing has been dropped | the table and the provisional one | the table |
| No fault, but renaming and dropping are refused | the table and the provisional one | the table |

A provisional table is made by the same request, so a dead coordinator's can arrive late just as well. It shares the real table's files, so whoever purges it destroys those.
Refusing CREATE in all these catalogs would end the bug, but would take away a documented statement that is right unless a takeover, a delayed request and a DROP coincide.

**Test.** The JDBC script is the first one unchanged, and stays: only a real pause within the commit shows the bug. The new steps are covered by `IcebergWriteTest.aCoordinatorThatWakesDoesNotCreateADroppedTableAgain` and `aTableWhoseNameIsTakenAtTheLastMomentLeavesNothingBehind`. For Iceberg's own REST server there are `aLateRequestDoesNotCreateADroppedTableAgain`, `aTableIsCreatedAlikeWhetherOrNotItCanBeRegistered` and
`aTableThatIsRenamedAsItAppearsKeepsItsMetadata`. No other server was tried. The REST script is expected to fail.

**Changed tests.** The test catalog strikes a registration as it does a commit. The REST script refuses registrations, and is otherwise as it was.

**Cost.** Other engines can see the provisional table for a moment. `Publication` has the case `IcebergRename` (version 5).
In a REST catalog a CREATE takes one more file and three more commits, which change only properties, and its description ends in `.create`.
