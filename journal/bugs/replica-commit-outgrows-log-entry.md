# A change of very many files could not be committed

**Scripts.** None. It is a sibling of `replica-table-outgrows-its-manifest`.

**Found by.** Not recorded.

**How it showed.** A DELETE that touches more than about 100,000 files did all its work, and was then refused with 54000.

**Cause.** A commit was one entry of the log, which may have 16 MB.

**Fix.** `CommitSender` sends the files of a large commit ahead, in pages. The catalog keeps them until the attempt ends, and one last entry publishes
them all. All such pages together may take an eighth of the catalog's capacity, which is about a million files with a heap of 4 GB. A job that needs
more is still refused with 54000.

**Test.** `LargeManifestTest.aChangeOfAllItsFilesIsCommittedInSmallEntries`, and
`CatalogCommitTest.aStagedCommitHasTheFilesOfItsOwnRoundOrIsRejected`.

**Cost.** A commit of more than about 20,000 files takes several entries of the log. Cluster version 5 adds the commands `StageFiles` and
`CommitStaged`, and `staged_files` to a snapshot.
