# A table of 700,000 files stalled the catalog

**Scripts.** None. It was found while trying the fix of `replica-table-outgrows-its-manifest`.

**How it showed.** While such a table was being loaded, the catalog's heap filled, and it answered nobody for over 20 seconds at a time.

**Cause.** The search for tables to compact lists all files of a table that has changed. It took longer than the caller's deadline, so it was sent
again and again, and the searches ran side by side. It was slow because its keys, and the ids of files, had few different hash codes.

**Fix.** The searches for compactions and for repairs each run one at a time, so a repeat finds the result cached. Files are grouped by partition and
then by subpartition, those that are alone are passed over, and `FileId` spreads its hash codes.

**Test.** `LargeManifestTest.theFilesOfALargeTableHaveDifferentHashCodes` covers the hash codes only. The rest was checked by hand, by loading,
reading and changing a table of a million files.

**What is left.** A commit still lists all the files of its table, several times, while the catalog answers nobody. The table had 1,050,000 files, on
a machine of 32 cores at a load of 60 to 130. An INSERT of 50,000 files took 25 s, a count of all rows 30 s, a small DELETE 25 s, and a DELETE of one row
in twenty 262 s. All were right. The INSERTs stalled nothing, but around the other changes the catalog was three times silent for over 20 seconds.
`LargeManifestTest.aSmallDeleteStillWalksItsWholeTable` shows it at 50,000 files, and is expected to fail.
