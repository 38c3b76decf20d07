# A mended backfill reads the rows of later dates (open)

**Found by.** A model that tested the fixes to nights.

**How it showed.** A sum over a shared table, with no condition on the day, became that of the last date for every date. A date that was added in front was not followed by a job that reads its own target.

**Cause.** A rerun reads the table as it is now.

**Fix.** The second now makes the job stale. For the first there is none. A receipt does not tell this job from one with `WHERE day <= ...`, so refusing it would stop the mending of every backfill that reads its own loads. It needs the subpartitions that a job has read.

**Test.** The script, as an expected failure.
