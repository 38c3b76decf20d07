# Trying a job again

**In short.** Each way in which an attempt can end has its own retry policy, and older jobs win races for a table.

## The problem
An attempt can end without an outcome in several ways, and one policy does not suit them all. These choices were reasoned, and
each has a test in the coordinator that forces the race or the fault. None was compared by measurement.

| What happened | What is done | Limit |
|---|---|---|
| An input changed before Begin | Plan again at once; after two, without facts about contents | 64 lost races |
| The target changed before Commit | Plan and run again at once | the same 64 |
| No usable worker, or only one machine | Run again after a pause that doubles, with jitter | 15 s of pauses |
| A worker that confirmed a replica has since been declared dead | Copy that file again, and commit again | 3 times, then as above |
| The catalog's answer was lost | Send the same request again | 3 times, then 40003 |
| A fault of our own, such as a rejected plan | Log it as a bug, run the naive plan, and say so in `system.jobs.fallback` | once |

A lost race needs no pause, because it is lost only to a job that was published.

At first a fallback showed only in the coordinator's log. Its answer is right, so a benchmark could have timed the naive plan under
the name of the aware one, and a test could have passed over a bug. Now the benchmarks, the simulation, the fault checker and the tests
of whole clusters fail if any job has a `fallback`.

## Starvation
We first worried about INSERTs, but they only conflict with a new layout. It is the rewrite that starves: ALTER must find its table
unchanged at Commit, and a trickle of INSERTs changes it during every attempt. More retries do not help.

- A lock in the coordinator would not reach the INSERTs that come through another.
- A lock in the catalog would need releasing, and an owner that can die.
- Chosen: **seniority.** While an older job is on a second or later try at a table, the Commits of younger jobs to that table are
  deferred. It needs no new state: the claim is the live attempt, which ends with the job or with a takeover. Only older jobs can
  make one wait, so there is no cycle, and only finitely many can overtake it.

The price is that a deferred job still counts as running while it waits.

## After 40003
Telling the client that the outcome is unknown is not enough. The job may still be `running` in the catalog under a live
coordinator, which nobody would take over, and a client that sent its key again would wait for ever. So the coordinator keeps
asking in the background: a write with a key is finished, and a job without one is cancelled. The job's turn, which numbers its
Begin commands, goes on rising, because a Begin with an old turn would be given the old attempt's number, and so the names of its
files.

For the same reason no recorded failure has a code that means "unknown". A worker's broken connection is reported as 58030.

## Keys
- Results are not kept. A SELECT that is sent again under its key gets an error that says so, since no rows would be a wrong answer.
- A COPY takes its key only once all its input has arrived, so a connection that breaks halfway leaves the key free.
- A job that fails because too few workers are up is recorded as `refused`, which frees its key.
- A dead coordinator's writes are finished by another, key or not, since their clients were told nothing. Its reads and COPYs
  fail: their result or their input went with the connection.

## A wrong guess
Splitting a partition of an unpartitioned table was expected to halve it. Writers distribute rows over partitions a batch at a
time, so 1,000 rows went 1,000 and 0. Cutting every batch would give each small INSERT many files, so it stays so; 100,000 rows
split about evenly.
