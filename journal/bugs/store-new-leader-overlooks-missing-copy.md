# A new leader came late to a table that lacked a copy

**Scripts.** None, since a delay that clients can see takes millions of files.

**Found by.** The model that [paged the lists of files](../paged-file-lists.md), by reading (K56).

**How it showed.** In the test, a new leader's first round spent itself on large healthy tables. With 100 million files that could go on for ten minutes.

**Cause.** It took tables by their age, 150,000 files a round.

**Fix.** Each block of holders keeps the length of its shortest list in the heap, and tables with a file of fewer than three holders come first, the shortest first.

Files that only history keeps, and those of second layouts, are still taken in turn, unless a holder is absent. History's lists are on disk, so finding the short ones would need a new stored index.

**Test.** `ReplicaSurveyTest.aNewLeaderSeesAMissingCopyAtOnceAmongLargeHealthyTables`

**Cost.** Four bytes of heap for each block of up to 1,024 files.
