# An INSERT waited for a whole background REGROUP

**Scripts.** `job-write-waits-for-background-regroup`

**Found by.** A model that reviewed placement and repair.

**How it showed.** Beside a busy user, an INSERT of one row waited for a REGROUP of 12 million rows, which had a sixteenth of a user's share.

**Cause.** Any write made the REGROUP start again, and every commit waits for an older job that has started again.

**Fix.** The system's job keeps its files, and rewrites what was added meanwhile in further rounds (`BackgroundRewriter`). Commits wait only for the last round, through a `WriterHold` that lapses after 10 seconds.
The later files are not pinned: no compaction is published beside the job, and any other change makes its commit conflict.

Deletions cannot be caught up with in this way, since the new files do not know where a row came from. Never making them wait would keep a table that is often updated in its old layout for ever.
So after two conflicts the job still holds all commits, but then runs at a user's share.

**Test.** `BackgroundRewriteTest`

**Cost.** The log has the new command `HoldWriters`. A step reads its table's list of files twice more.
