# A new leader came late to a table that lacked a copy

**Scripts.** None, since a delay that clients can see takes millions of files.

**Found by.** The model that [paged the lists of files](../paged-file-lists.md), by reading (K56).

**How it showed.** In the test, a new leader's first round spent itself on large healthy tables. With 100 million files that could go on for ten minutes.

**Cause.** It took tables by their age, 150,000 files a round.

**Fix.** Each block of holders keeps the length of its shortest list in the heap, and tables with a file of fewer than three holders come first, the shortest first.

So do tables whose second layout has a file of one holder. History's lists are on disk, so it has a stored index of the attempts that lack a copy, and those are surveyed before the others.
What was kept before that index existed is still taken in turn, until its holders change or it expires.

**Test.** `ReplicaSurveyTest.aNewLeaderSeesAMissingCopyAtOnceAmongLargeHealthyTables`, `andOneOfAFileThatOnlyTheHistoryKeeps` and `andOneOfASecondLayout`

**Cost.** Four bytes of heap for each block of up to 1,024 files, and a stored key for each kept attempt that lacks a copy. No command reads those keys.
