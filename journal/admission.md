# Admission

**In short.** Two jobs run for each worker core, users take turns, and refusals share log entries so that a flood stays cheap.

## The problem
At ten times the sustainable arrival rate, completed jobs must stay within 20% of their peak, memory must stay bounded, and one
user's flood must not push other users' jobs out of the queue. Every refusal must also appear in `system.jobs`, which makes it a
log entry.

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
also capped at one job for each 64 MB of the workers' memory, which is reasoned and not measured. Large jobs must also [fit a
memory budget](#memory).

Each coordinator gets a share of that limit, according to its users' demand, and keeps its own queue, so there is no single
scheduler. Fairness is exact only among the clients of one coordinator; [between
them](control-plane.md#fairness-between-coordinators) it follows within moments.

## What a flood costs
Sixteen small jobs at once, a queue of 32, and 500 clients that send again the moment they are refused:

| | Done a second | Refused a second |
|---|---|---|
| No flood (32 clients) | 47, 59 | 0 |
| Every refusal goes to the log at once | 21, 21 | 2,065, 1,885 |
| At most four refusals in the log at a time | 59, 49 | 232, 222 |

Recording refusals as fast as they come took 60% of the throughput, since Submit and Commit wait behind them. Four at a time
looked like the cure, but only because these clients wait for their answer before they send again. When arrivals do not wait,
refusals queued for 10 s, and clients timed out, logged in and sent the job again.

So we profiled real processes under `faults overload`; [the fault runs](fault-testing.md#overload) have each step's figures.

| Seen | Changed |
|---|---|
| Each refusal was a log entry | Refusals that arrive together share one entry, and there are at most ten such entries a second (`BatchedJobRequests`). Each is still decided by the catalog, so a key that has a job is never told "refused", and the row exists before the client hears. |
| Calcite's parser was 26% of the coordinators' samples, nearly all for jobs that were then refused | While the queue is full or long, a request with a single write statement is only scanned for its keywords, and is parsed once it is admitted. That left 5%. Other texts are checked at once, so that a bad statement never lets those before it run. |
| Each resent key polled the catalog for its job, and heard up to 4 s late | One read of the catalog now covers all such jobs, ten times a second. |
| A queued job costs an entry more, since Submit and Begin are apart | A job that expects to wait for a second is recorded in the same entry as the refusals. |
| With queues of 1,000, 40,881 logins were turned away | A queued job whose client had timed out still counted as a connection. Those now have a limit of their own. |

Our wrong guess was that the log was the whole cost: sharing entries alone let all arrivals in, and left completions at 57% of the
peak. The cluster is short of CPU in a flood, and what remains is spread thin: reading messages, logins, waking threads. A
coordinator spends about 2 ms on each arrival, resendings included, where one of these jobs takes the cluster about 160 ms. Ten
arrivals for each completed job thus cost an eighth of the cluster before the catalog's part, and heavier jobs would lose less
(reasoned).

Refused rows share the history of 50,000 jobs, so a long flood pushes older rows out of `system.jobs`. Keys outlive that.

## Memory
This design was reasoned, and is tested by `MemoryAdmissionControllerTest`, `JobMemoryEstimatorTest` and `AdmissionOverloadTest`; its effect
on a night that spills has not been measured.

A job's size is known only once it is planned, and planning what may be refused is what a flood must not cause. So there are two
steps: the queue counts jobs, and then a planned job claims its *footprint*, before Begin pins anything. That is the estimated
bytes of its hash tables, sorts and materialized outputs along the plan's heaviest path, as one worker's share. Each coordinator
has a part of the smallest worker's memory to give out, in proportion to the number of jobs that it may run.

- A job within an equal share of that part never waits. Otherwise a query on a small table would wait behind a sort that takes
  hours.
- Heavier jobs at first started strictly in the order of their arrival, lest smaller ones starve the largest. [On 500 machines](target-mix-on-500-machines.md) loads of 2 MB a worker then waited for 638 s
  behind loads of 474 MB, beside idle workers. Now a job that fits passes an earlier one, as long as that one still fits beside all that have passed it. So a job starts at the latest when those before it have ended,
  which a random test checks. A user who has a heavy job running is also overtaken by those who have none.
- A claim is the mean over all workers, and at most three quarters of those that the job can use. Gathered rows used to count at every worker. Accounts for each worker were not built: which holder runs a task is decided
  much later, and the mean differs from them only in admitting more jobs to a busy group, whose workers bound their memory themselves.
- One that does not fit starts when no other heavy job runs, and spills. A wrong estimate thus costs time, and never fails a job.
- A second attempt does not wait: other jobs' commits may be deferred to it while they hold their memory, which would deadlock.

It errs on the high side, as a worker runs only as many tasks as it has cores. At scale that left two jobs running where eight
were sent, so the jobs now share [eight times the memory](flow-control.md#admission). `COPY FROM` and `SPLIT PARTITION` are
planned as they run, and their memory is not estimated.

## Who goes next
This design was reasoned, and is tested by `AdmissionQueueTest`. The user with the fewest jobs running goes next, and ties go to
the one served longest ago. A fixed quota for each user would leave the queue empty when only one has work. So anyone may fill it,
and when it is full a new job displaces the newest queued job of the user who has the most.

## The round trips of a trivial job
A job that need not queue is planned first, so Submit and Begin share a log entry. That is safe with a key: if planning fails
because the first sending has already made the table, the failure goes through Submit, which answers with the first outcome.

`CREATE OR REPLACE TABLE x AS SELECT 1` makes one read, two log entries and one task, as `SqlStatementExecutionTest` checks for the catalog's
part. Medians of 200, warm, at a load average of 135: ReadTables 2.9 ms, Submit 9.0, Commit 9.0, and 44 ms in all, most of the
rest being planning and the two synced copies. With eight files it was 67 ms. The aim is well under 50 ms, and
[a calmer machine](control-plane.md) met it. The third copy is reported afterwards, in an entry that concurrent jobs share.

## System tables
They are not jobs, and have a small admission queue of their own, so they answer during a flood. With the history full, at 50,000
jobs, looking up one job took 10 ms by `id` and 13 ms by `job_key`. A query that names neither lists the history: 750 to 970 ms.
