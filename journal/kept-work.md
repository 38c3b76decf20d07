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
