# An open cursor failed for the loss of a second layout

**Scripts.** `job-cursor-fails-for-lost-second-layout`

**Found by.** A model that tested running jobs under faults.

**How it showed.** Two of three workers died beside a cursor that read a second layout. FETCH failed, although the table could be read.

**Cause.** A lost part of a result could only be computed by the same tasks, and those named the layout's files, which have two copies.

**Fix.** The query is planned again without second layouts, for the versions that its attempt has pinned (`PinnedQueryRerun`). That plan has other parts and another order, so `ResumableResultReader`
keeps a fingerprint of 96 bits for each row that it sends. It reads the new result once to find those rows, and sends the others only if it found all. The client thus gets exactly the second run's rows.

| Other options | Why not |
|---|---|
| Compute only the unsent parts by the new plan | Its parts are not those of the old one, and the first FETCH has already begun a part |
| Three copies of each layout | Half as much space again, and on a large cluster those three can be lost too |
| Build the lost files again for the attempt | Tasks name ranges of rows in files, and a new build does not repeat the order of ties, or of refreshes |

**Test.** `LostResultTest.theRestComesFromTheSameSnapshotOfTheTableIfItsSecondLayoutIsLost`, and `ResumableResultReaderTest`

**Cost.** For a query that reads a second layout, the coordinator hashes each row that it sends, and keeps 12 bytes of it: 65,536 rows in memory, and the others on disk. The time was not measured.
A result of over 200 million rows, or one whose coordinator has no disk space, is sent without this protection.
