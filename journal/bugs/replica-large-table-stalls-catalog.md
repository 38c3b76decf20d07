# A table of 700,000 files stalled the catalog

**Scripts.** None. It was found while trying the fix of `replica-table-outgrows-its-manifest`.

**Found by.** A trial of the fix of `replica-table-outgrows-its-manifest`. [A review](replica-review.md) found that a commit walked its whole table.

**How it showed.** While such a table was being loaded, the catalog's heap filled, and it answered nobody for over 20 seconds at a time.

**Cause.** The search for tables to compact lists all files of a table that has changed. It took longer than the caller's deadline, so it was sent
again and again, and the searches ran side by side. It was slow because its keys, and the ids of files, had few different hash codes.

**Fix.** The searches for compactions and for repairs each run one at a time, so a repeat finds the result cached. Files are grouped by partition and
then by subpartition, those that are alone are passed over, and `FileId` spreads its hash codes.

**Test.** `LargeManifestTest.theFilesOfALargeTableHaveDifferentHashCodes` covers the hash codes only. The rest is checked by `scripts/large-table`, which loads,
reads, changes and scrubs a table of a million files ([figures](../../docs/catalog.md#size)).

**Commits.** A commit also listed all the files of its table, several times, while the catalog answered nobody. With 1,050,000 files a small DELETE took
25 s, and the catalog was silent for over 20 seconds. INSERT, DELETE, UPDATE, MERGE, compaction, changes of columns, refreshes of layouts and COMMIT now work
on a `TableExcerpt`, which has only the files that the change names, and the rows are counted from the arrays. The resulting state is the same as before, so it needs no
cluster version. TRUNCATE, a new layout and a change of partitioning concern every file, and still list them. `system.tables` no longer holds a list of a
table's files, and the listings of partitions and of overgrown tables take turns, as the other searches do.
`LargeManifestTest.aSmallDeleteDoesNotWalkItsWholeTable` is the former expected failure, with the same limit. `TableExcerptTest` compares 2,000 random changes
with what they make of the whole manifest. The same comparison was once run on every such change of the fuzzers, the simulation and the coordinator's tests.
