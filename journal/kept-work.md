# Stealing tasks, and keeping finished work

**In short.** A worker is still sent all its tasks of a stage at once, and idle holders steal those that it has not started. A stage no longer waits for an unrelated one.
A coordinator that takes a job over adopts each output whose task it would send unchanged. [Splits](splits.md) make the tasks small enough for this.

## The problem
At cbe1aa43, one worker of four at a third of its speed made a job take 2.8 times as long. After a kill at 85%, what remained took 1.0 times the whole job if the coordinator died, and 1.4 to 1.5 times if a worker did.

## Handing out tasks
| Option | Verdict |
|---|---|
| Send each worker a few tasks, and the next when it answers | The first design, not built. Every stage would pay a round trip for each few tasks, and each message would fetch its broadcasts and build their hash tables again. |
| **Send all, and ask a worker to give up what it has not started** | Chosen. A stage that runs evenly costs nothing more. The price is input that the slow worker had fetched already, which counts as `retry_bytes`. |

The same mechanism spreads a lost worker's tasks: they all go to the next holder, from whom the others steal at once. They can spread only over the holders of its files.

## Starting stages singly
Planning again after every stage would make plans depend on timing, and cost a plan for each. So a finished stage waits two seconds for the rest of its wave. After that, running stages are fixed like finished ones, with their estimates for measurements.

## Adoption
| Option | Verdict |
|---|---|
| Record stages in the catalog | A log entry for each stage of every job |
| A digest of the plan, the pinned versions, the cuts and `now()` | The first design. Any write to any input would discard everything, and a field left out of the digest would give wrong rows. |
| **Compare the task messages themselves** | Chosen. Workers keep what they were sent, so it costs an undisturbed job one digest of its senders' ids. Files are immutable and `now()` is a constant of the plan, so equal messages mean equal work. |

An adopted output keeps its task's id, and a task that reads other outputs names them by id. So whatever depends on work that was done again is done again too.
Not kept are written files, whose names belong to their attempt, and stages that use `now()`, which a takeover takes from the catalog's clock.

## Measured
[The scoreboard](scoreboard.md) has the runs of `bench late-fault` on four workers, alternately with cbe1aa43. After a coordinator's death the goal of 0.6 is met in every run.
With a slow worker the ratio is about 1.5, which is just the goal. **After a worker's death the goal is missed.** Sixteen workers were not run, and stealing, adoption and kept outputs were not timed apart.

`bench shares` ran once, for 20 s on three workers of a busy machine, and with jobs of another size than it has now. That settles nothing.

| | Goal | That run |
|---|---|---|
| Deadlines met | 99% | 10 of 10 |
| Jobs under overload, over the peak | 0.9 | 1.0 |
| Rows under overload | 0.9 | **0.66** |
| Each busy pool's service, over its share | 0.9 to 1.1 | 1.04 and **0.87** |

A full run at c80f0068, again on a busy machine, met 94.6% of 112 deadlines. Under overload it did 0.81 of the peak's jobs and 0.79 of its rows, and the pools got 1.01 and 0.96 of their shares.
`bench late-fault` gave 0.84 after a worker's death, 0.32 after a coordinator's, and 1.28 with a slow worker. After the worker's death the survivors were half idle. Each of its lost stages
joins a table, so only that slice's two other holders can repeat it, and one stage after another. Reaching 0.3 on sixteen workers would need tasks that read a table away from its holders.
