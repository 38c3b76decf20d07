# Receipts for nights

This describes the planner that [rewinding and replaying](night-mending.md) replaced.

## The problem
Testers showed 22 ways in which a mended night lost rows, doubled them, or kept old results with the exit code 0. [The first design](night-reruns.md) inferred what a job had read and written from its text, and what others had done
from the times in the tables' history. But a text names several tables under a search path, the history has gaps and hides tables, and any answer is out of date by the time that the job commits.

## Options
All were reasoned, and only the last was built.

| Option | Outcome |
|---|---|
| A check for each case | The five of the first design had left these 22. None closes the time between plan and commit. |
| Every doubtful rerun is stale | Safe, but a backfill that shares a staging table could never be mended. |
| Rerun in one transaction | It would also undo a rerun that fails halfway. But its jobs would share one session, and could not write outside the cluster. |
| **A receipt in each job's record** | It is published with the output, and gets the history's replication, limits and expiry. |

## How it works
A receipt has the state of each object that the job pinned, and the states before and after each write. A table's state is its id and the last job that changed its rows. Its data version would not do, since the system's own splits change that.
`NightLedger` chains the receipts. A gap is somebody else's write, whether or not any history has it.

Only a job with the setting `job_receipt` gets one, so commands of older releases keep their outcomes. The same setting names the states that the job may discard.
A transaction needs nothing in its workspace: its statements have receipts for their reads and extents, and its COMMIT one for what was published.

The extent comes from the statement and not from the commit, because a TRUNCATE of an empty table commits nothing, and a patch commits a change of rows in place of a replacement.

Text is still needed for what a job is *going* to do. `FootprintResolver` follows which objects exist through the night, and so gives each name one meaning. If it errs, the commit's check keeps the rows.
A plain CREATE still becomes CREATE OR REPLACE, where receipts show the table to be the night's. Dropping it first would have lost its grants and views.

## What the fuzzer found
`MendedNightsFuzzTest` runs each random night five times. Of its first 2,000 nights, 73 failed, and none by losing another user's row. About 40 were the test's own fault: a view of a shared staging table, or a documented refusal. The rest had four causes.

| Fault | Now |
|---|---|
| An IF NOT EXISTS that had done nothing counted as its table's maker, and one that had filled its table was rerun to no effect. | It makes a table only where a first run does, and must then find none. |
| CREATE OR REPLACE went to the path's first schema, once the night had dropped the table that it first meant. | That table must exist. |
| One input that the night overwrites hid changes to a job's other files, and a COPY that reads its own target was repeated. | Each input is judged by itself. |
| A new layout counted as reading its table. | It does not. |

Of the 9,635 runs of the other nights, 5,807 were done, 1,190 failed for a late input, and 2,638 were stale. Half of those nights ended stale.
After the fixes, the 73 passed, and so did 460 of 461 new nights. The last was a corrected IF NOT EXISTS before a REFRESH, which is now stale.

### A second long run
The fuzzer then also added writes, moved subpartitions and made views of the staging table. 2,000 nights were wanted, and an overloaded machine finished 1,016.
One failed, with right tables: an IF NOT EXISTS that did nothing had pinned a view, so the command said that it had run too early. Such a job now has no reads.
Of the others, 430 ended done, 96 were refused after an edit, and 489 ended stale. A few of most kinds were read.

| Nights | The job | Could it be mended? |
|---|---|---|
| 172 | Would append or edit twice | Only by undoing its write, and nothing tells which rows those are |
| 85 | Would find a namesake that the night has since put earlier on the path | Yes, by sending it with qualified names. The command does not rewrite names. |
| 77 | Read a table that the night has since changed | Only from the table's history, which may have ended |
| 71 | Would remove another's rows | Only with `--rerun` |
| 52 | Meets the rows of a withdrawn statement | As for the first kind |
| 19 | Waits for another stale job | As that one |
| 13 | Needs a file that the night has replaced, or a table that it has dropped | Only where an earlier COPY of the night wrote that file, or by a qualified name |

### A third long run
It used new seeds from 100,000 on, some before and some after the rules for [prepared inputs](bugs/night-stage-cleared-by-where-bills-other-night-twice.md). Those rules grew meanwhile, and 171 nights ran on their last form. No night failed.

| Nights, by their last run | Before | After |
|---|---|---|
| All | 867 | 1,396 |
| Done | 367 | 626 |
| Refused after an edit | 76 | 116 |
| Stale | 424 | 654 |
| Stale: would append or edit twice | 146 | 222 |
| Stale: read a table that the night has since changed | 84 | 130 |
| Stale: would find a namesake | 85 | 107 |
| Stale: would remove another's rows | 60 | 93 |
| Stale: meets the rows of a withdrawn statement | 25 | 49 |
| Stale: waits for another stale job | 12 | 25 |
| Stale: needs a table that the night has dropped | 7 | 15 |
| Stale: reads files that the night has replaced | 5 | 12 |
| Stale: would keep a former definition | 0 | 1 |

A model read 21 stories, the shortest of each kind. Most had a job that could not safely run again. These were safe, but needless:

- A night moves its table to another schema, and its rerun would find that table there (two).
- An append goes to a table that the night then replaces and drops, or a job needs a table only to replace it (three).
- Another night has taken a staging table that no job of this one reads (one).
- A CREATE MATERIALIZED VIEW IF NOT EXISTS is said to "append twice", where a REFRESH would do (one).

None of them was mended. The stories also showed [a view that ran again for nothing](bugs/night-view-of-unread-table-always-runs-again.md).
The fuzzer's other nights never run the same files, so it found none of the bugs that need that.

## What it costs
- A stored field in each job of a night, and one more system table.
- A mend reads the job history from the night's first job on, of all users. That was not timed on a full history.
- More nights are stale: one whose file was archived, one that an earlier release began, and a REPLACE SUBPARTITION after a session wrote to any part of the table.
- A rerun of one job can name about 300 objects, since a setting has 4,096 characters.
