# A fault costs the work that was on that worker

**In short.** Dispatch tells four states of a worker apart: active, cordoned, silent and lost. It hedges what it needs of a silent one, uses a restarted one again,
and counts crashes against a task and not against its job.

## The problem
At 04b6a0b5, silence, a planned stop, a broken link and a crash all ended in one verdict. On 500 machines, 21 declared deaths, of which two were real, made thirteen long jobs
drop their work, and failed one. A rolling restart failed a long job on four workers. One death among 600 stand-ins added 0.76 to 0.85 of a job's time.

## A silent worker
| Option | Verdict |
|---|---|
| Declare it dead sooner | Every pause would lose its outputs for good. |
| Wait for it | A pause of 10 s every 20 s took small jobs' 95th percentile to 9.7 times. |
| **Treat its outputs as unreadable, but not as lost** | Chosen. The code that finds lost inputs then also finds what to hedge, through all earlier stages. When the worker returns, the hedges have nothing to add and are stopped. |

A task keeps the outputs of all its runs, so that either end of a hedge can die later. A hedge that gives other rows is dropped and the job waits, since the first output still exists.
Rows that are on their way to a client are not hedged either: a second run may order them otherwise, and that would fail a query which waiting would have saved.

We first meant to count the budget in tasks. But a pause late in a long job hedges that worker's whole lineage, and those runs are stopped seconds later. So the budget counts the workers' time.

## A failed fetch
Each reader of a dead worker used to record a broken link. That switched stealing off, and made `TaskRouter` look at every sender of every task.
Now each message notes the epoch of `AttemptWorkers` in which it was sent, and a holder that has been absent since then explains the failure.

We guessed that this was enough. The simulation showed otherwise at seed 111: readers meet a stopped worker before the cluster does, so they forwarded its outputs, and at last sent it tasks.
So the coordinator now pings the holder before it concludes anything (`HolderProbes`). Seed 62 showed that a hedge which ended together with its stage was thrown away, and run again.

## Suspicion
Crashes were counted for each stage, so any two in a long stage made the job start again in isolation. They are now counted for each task, and a success clears them.

| Option | Verdict |
|---|---|
| Isolate the task within its coordinator | An innocent task on the same slice as a guilty one follows it from holder to holder, perhaps at another coordinator. Both would fail. |
| **Take the catalog's one turn in the middle of the attempt** | Chosen. The job starts no other task while it waits, but keeps all that it has. The catalog numbers each job's turns, to tell late copies of commands. |

## Restarted workers in a write
The catalog counts a replica only from a worker that is older than the attempt, since one that restarts may have an old disk. So a write never used a restarted worker.
Now such a worker reads and syncs its replicas before the commit, which names its incarnation. That also saves those that it had before the restart.

## Files after a coordinator's death
These are still written again. Letting a commit name the files of earlier attempts would change the rules for garbage and the catalog's grouping of files, so we tried to have each holder rename its replicas.
That is the commit "Keep a job's written files when its coordinator dies", and it was reverted. We had missed that a file's footer has its id. The renamed files passed their checksums and were published, and every reader then refused them.
Accepting another id would weaken the check against files that are mixed up. What remains is to rewrite the footer and report the new checksum, or to change the catalog's rules after all.

## Measured
All on a busy machine, in one run each. The changes were not timed apart.

| | 04b6a0b5 | Now | Goal |
|---|---|---|---|
| One death at 85% among 600 stand-ins: added time, over the healthy time | 0.85; 0.76 | **0.46** | 0.3 |
| `bench late-fault`: what remains after a worker's death | 0.84; 0.66 | 0.43 | 0.45 |
| A job of 20 s on 8 workers under rolling restarts, over its healthy time. With the cordon, only one restart fell into it. | Fails | 0.99 | 1.5 |
| A job of 35 s on 4 workers under rolling restarts. It still failed before SIGTERM was announced. | Fails | Ends | Ends |
| 12 workers, of which one pauses for 10 s every 20 s: wide jobs' mean, over the healthy one | 1.54, on 48 | 0.94 | 1.25 |
| The same: small jobs' 95th percentile | 9.7, on 48 | **2.8** | 2 |
| A job of 45 s on 8 workers, of which one is killed about every 16 s, over its healthy time | Not run | 1.8 | |

While only the coordinator knew of a silence, and receivers waited for the death, wide jobs took 1.33 times. The healthy phases beside the 0.94 differed by half, so that figure is rough.
Small jobs miss their goal. About one in twenty meets a pause before it is noticed, and takes 1.1 to 1.9 s in place of 0.2.

**The goal for 600 stand-ins is missed.** It assumes that four workers repeat the dead one's four tasks of each stage. But each of those stages reads a table, whose slice has two other holders.
They took 4.4, 8.5 and 8.8 s for the three stages, one after another, which is 0.40 of the job. The rest is a fifth round of the last stage, whose 2,400 tasks now had 599 workers.
Going lower needs tasks that read a table away from its holders, or a worker's share of a table spread over several copysets.
