# What an independent review of the later fixes tried and found

It covers stored files, limits, and the fixes for the order of exports and for coordinators that were wrongly declared dead.

**Found and fixed.**
- [Disks that stalled together lost good copies](replica-stalled-disks-drop-good-copies.md).
- [Unread results of simple queries killed the coordinator](limits-unread-results-keep-their-tables.md).
- [So did forty ordinary queries of a table with a large definition](limits-stage-cache-keeps-tables.md).

**Attacked, and nothing found.**
- *Excerpts.* 3,000 more random changes were compared with the whole manifest, with slices, subpartitions, replicated and unpartitioned tables, dropped keys, and a member that keeps loading
  snapshots. Ranges, stored joins, transactions and the replay of older logs were only read.
- *COMMIT* of 4,500 files with one of three workers paused took 9.5 s. With two paused it waited for them, and when it timed out it published nothing.
- *Large answers.* A coordinator was frozen three times while it read answers of 18 MB. No query of the other one took over 0.3 s.
- *Lookups.* Twenty users at once each removed the duplicates of 110 MB in a query of system tables, on workers of 400 MB.
- *Whole-table changes.* With a million files, computing the next version took 1 s for TRUNCATE, 2 to 3 s for a new layout and 3 to 4 s for a rewrite that keeps all files, without the check for conflicts.
  The catalog answers nobody meanwhile, but its clients wait for 20 s. It was not tried on a cluster.

**Only read.** The folder's lock, the smallest member's heap, long names, the room for reads of system tables, the charges for PREPARE and HTTP answers, a job's reports of damage, the order of exports, and deaths that are taken back.

**Leads, read from the code and not reproduced.**
- A job that freezes each coordinator for long enough to be declared dead, but never kills one, was taken over without end. [Since fixed](job-freezing-job-taken-over-for-ever.md).
- A cursor keeps its plan, which is charged only while it is made. That of a very large view may take much more than its text. Since confirmed, and [fixed](outcome-cursor-plan-not-charged.md).
- A long name that a user had got from a file could be used for new objects too. That was reproduced later, and [is fixed](access-long-name-from-file.md).

**Changed tests.** `scripts/large-catalog`, `LargeManifestTest`, the tests of lookups and `SystemTableReadLimiterTest` are at least as strict as before. `noCopyIsGivenUpByAJobThatCouldReadNone` checks the same, but reports now wait for a read,
so its way of waiting for them is no longer certain to see a wrong one. This review changed two itself: `TableExcerptTest` compares hints of garbage after each step in any order, since the catalog sorts them,
and `limits-cursors-keep-their-tables` gives its cursors long results.
Both weaknesses have since been mended: the test first waits until each holder has verified the file, and the script shows that a small table allows over twice as many such cursors.
