# COMPACT just after a write left two files in a slice

**Scripts.** None.

**Found by.** `CompactTableStatementTest`, which failed now and then once writers could start on any member of a copyset.

**How it showed.** Some slices kept two files. Once, `min_copies` was 2 after a COMPACT, as it is if a file whose third copy is not yet reported is left unmerged.

**Cause.** A write is published with two copies, and the third is reported up to 250 ms after it arrives. While the first member wrote every file, it held them all.
Now the files of a slice may be listed on (A, B), (B, C) and (A, C), and then no worker seems to hold them all.

**Fix.** COMPACT asks the catalog for the later holders of such files, for up to 3 s, before it chooses its merges. Flushing the coordinator's own reports would have missed writes through other coordinators.

**Test.** `CompactTableStatementTest.filesWhoseThirdCopiesAreReportedLateAreMergedToo`

**Cost.** COMPACT starts 3 s later while a third copy is left to repair, and may then still leave more than one file in a slice.
