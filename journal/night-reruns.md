# Running a night again

This describes the planner that [rewinding and replaying](night-mending.md) replaced.

## The problem
After prices were doubled, `run --night` said `done` and left the old totals. After a late file had come, it repeated the stored error. A restart lost every plan.

## Where a night's memory is
| Option | Outcome (all reasoned) |
|---|---|
| A file beside the command, as dbt has | It is lost with the machine, and can disagree with what was published. |
| A table of the user's | It needs a right and two workers, and a second write for each job that is not atomic with the first. |
| A new kind of object in the catalog | A stored format, commands and limits, for facts that the catalog has already. |
| **The job history and the tables' history** | A job's key is published with its output, and each version of a table names its job. |

Two things were missing there: which files a job read, and the graph. Both are left as keyed queries that do nothing, and so get the history's replication, rights and expiry.
Times of modification would have needed no note, but a file that is moved in keeps its old time.

## Which jobs can run again
Repeating only `CREATE OR REPLACE` would have left out the plain `CREATE TABLE AS` that most jobs are, and every staging table. So a job takes along whichever earlier job starts its table afresh.
`DELETE ... WHERE day = ...` followed by an INSERT is usually meant to be repeatable, but nothing proves that it deletes what was inserted, so it is refused.

Refusing the whole night for one such job would have been simpler. But then a source that is loaded all day would keep a failed night from ever being finished. So only that part stays, and is called stale.

The days of a backfill share their staging tables. Taken for a correction, Tuesday's staging table would be loaded as Monday's rows. So a write by another night makes the table's own maker run again, and is no reason by itself.

Nothing records that a rerun is under way. A job whose last success is older than the rerun of a job that it needs is simply due, so a command that dies leaves nothing to clean up.

## Plans
A plan takes a few kilobytes, and the catalog has 144 MB for 500,000 jobs. So plans go to their coordinator's disk, 256 jobs to a file, which needs no index. They are not synced or copied: a plan is not worth a job's time.

Planning takes some constants from rows, such as the least and greatest key of a join's other side, and erasure does not reach these files. A constant does not know where it came from, so the disk gets `?` for all of them; the job's SQL still has the user's own.
That describes each plan twice, in the background, at a cost that was not measured. Describing it once would have taken the constants from the console's recent plans too.

## What a second reader found
Each of 25 small nights was run, had its source corrected and was run again. It had to end as a first run on the corrected source does, or stay as it was and say `stale`. Five did neither. The last two rows came from reading the code.

| Fault | Cause | Now |
|---|---|---|
| An append was applied twice. | A second `RENAME t TO old` carries off the first run's output, and the night then read `old`. | It is repeated only if `old` is just dropped. |
| Old totals stayed, in two nights. | A correction was followed by a new layout, and its own entry was then erased or evicted. | Each entry knows the last change of rows. Taking every gap for a change would have rerun nights after the system's own splits. |
| Old totals stayed. | A COMMENT made the source one of the job's targets. | Only a change of rows does. |
| Old totals stayed. | A view was redefined. | The note before a job has a fingerprint of its views and functions. |
| A job did not wait for the tables that a function reads. | `system.view_inputs` left functions out. | It has them. |
| Rows were missing after `done`. | Of two runs at once, one used an INSERT's next key before the other replaced the table. | Order is taken from the table's history, and a rerun ends by checking that no job was overtaken. |
