# Admission

## The problem
At ten times the sustainable arrival rate, completed jobs must stay within 20% of their peak, memory must stay bounded, and one
user's flood must not cost the others their place. Every refusal must also appear in `system.jobs`, which makes it a log entry.

All figures are from one process holding three catalog members, four workers of two cores and one coordinator, with real sockets
and synced files. The 32-core machine was badly oversubscribed, at a load average of 75 to 155, and each run lasted 2 to 3
seconds. Compare figures within a row only; both rounds are shown so that the noise can be seen.

## How many jobs at once
Thirty-two clients in a closed loop, on eight worker cores. *Small* groups 1,000 rows in place and writes eight files; *large*
regroups a million rows through an exchange. Jobs a second:

| Jobs at once | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| Small | 19, 23 | 20, 28 | 33, 45 | 41, 61 | 53, 70 |
| Large | 14, 10 | 9, 14 | 15, 20 | 12, 22 | 16, 16 |

Two jobs a core, 16 here, was the guess before measuring, and it stays: large jobs gain nothing beyond one a core, and small ones,
which mostly wait for disks and the catalog, are still gaining at four. We had expected them to level off sooner. The limit is
also held to one job for each 64 MB of the workers' memory, which is reasoned and not measured. It counts jobs and does not weigh
them: workers spill what does not fit.

Each coordinator takes an equal share and keeps its own queue, so there is no single scheduler. Fairness is therefore exact only
among the clients of one coordinator.

## What a flood costs
Sixteen small jobs at once, a queue of 32, and 500 clients that send again the moment they are refused:

| | Done a second | Refused a second |
|---|---|---|
| No flood (32 clients) | 47, 59 | 0 |
| Every refusal goes to the log at once | 21, 21 | 2,065, 1,885 |
| At most four refusals in the log at a time | 59, 49 | 232, 222 |

Recording refusals as fast as they come took 60% of the throughput, since Submit and Commit wait behind them. With four at a
time, the flood waits for its own answers and the admitted jobs run as before. A refusal is decided before anything is bound or
read from the catalog.

## Who goes next
Reasoned, and pinned by `GateTest`. The user with the fewest jobs running goes next, and ties go to the one served longest ago.
A fixed quota for each user would leave the queue empty when only one has work. So anyone may fill it, and when it is full a
newcomer takes the newest place of the user who has the most.

## The round trips of a trivial job
A job that need not queue is planned first, so Submit and Begin share a log entry. That is safe with a key: if planning fails
because the first sending has already made the table, the failure goes through Submit, which answers with the first outcome.

`CREATE OR REPLACE TABLE x AS SELECT 1` makes one read, two log entries and one task, as `StatementsTest` checks for the catalog's
part. Medians of 200, warm, at a load average of 135: ReadTables 2.9 ms, Submit 9.0, Commit 9.0, and 44 ms in all, most of the
rest being planning and the two synced copies. With eight files it was 67 ms. The aim is well under 50 ms, and it has yet to be
measured on a quiet machine. The third copy is reported afterwards, in an entry that concurrent jobs share.

## System tables
They are not jobs, and have a small gate of their own, so they answer during a flood. With the history full, at 50,000 jobs, a
look at one job took 10 ms by `id` and 13 ms by `job_key`. A query that names neither lists the history: 750 to 970 ms.
