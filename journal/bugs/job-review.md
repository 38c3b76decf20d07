# What an independent review of these fixes tried and found

**Attacked, on clusters of processes.**
- *Skipped stages.* 800 random queries with empty inputs below inner, outer, semi and anti joins, NOT IN, ROLLUP, set operations and shared WITH queries all gave PostgreSQL's answer.
- *Broken links.* On four workers: one that cannot call out, one link cut both ways, and one that nobody can call. Under each ran COPY (partitioned or not), an ordered write of 1.5 million rows,
  UPDATE, DELETE, MERGE, COMPACT and a replicated write. All succeeded, and the counts, sums and order were right.
- *Lost results.* Two of four workers were killed under a cursor that had read 30% of a grouping, a join and a sort. No row was missing or repeated.
- *A hung fsync* on one worker of four. Ten of eleven writes went round it, within 122 s. [The COPY never ended](job-hung-disk-hangs-copy.md), and [a second way to that](job-copy-waits-for-hung-worker.md) was found by reading.
- *COMPACT,* with a key, in transactions, under a search path, after renames and beside DROP and REFRESH LAYOUT. It [missed stored joins](job-compact-misses-stored-joins.md), and
  [failed if one was dropped](job-compact-fails-on-dropped-join.md). REFRESH and renames after a join had been emptied were right.

**Only read.** The splitting of scans, the choice of files to compact, the five fixes of memory, the rewrite of EXISTS, deaths that are taken back, and a coordinator's death between the jobs of a COMPACT.

**Tests.** `TaskRecoveryTest.aSecondRunThatGivesOtherRowsEndsTheAttempt` is as strict: it needs a lost output, which one failed fetch no longer causes, and it checks the same.
Three leads had been fixed without a test. Each now has one, which fails without its fix. No promise is weaker.

**Fixed since.** A stored join [kept the deleted rows of a partner that has been both renamed and given another layout](job-compact-misses-renamed-rewritten-partner.md).

**Leads, read from the code and not reproduced.**
- The files of one task could end up without a common holder. That was confirmed, and [is fixed](job-compact-files-share-no-holder.md).
- Two workers that are wrongly declared dead at once can make a job a suspect. That costs time, and fails nothing by itself.
- Any exception in `SecondLayoutChooser` ends its round. This is cleared: the chooser is a pure function, and the next round starts from a fresh reading. A demand counts only for the very version of the table that it was made for, so the one cause that was found, a table replaced between two readings, lasts one round. No answer or promise depends on it.
- A healthy task that uses no processor time for a minute is copied, and counts against its worker. That costs work, and changes no answer.
