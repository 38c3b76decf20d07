# Leads on copies and running jobs

| Lead | Outcome |
|---|---|
| ALTER COLUMN TYPE beside a full disk leaves two copies | [Fixed](store-change-of-type-gives-up-third-copy.md) |
| A takeover restarts `statement_timeout` | [Fixed](job-takeover-restarts-timeout.md) |
| A suspect with an idle cursor keeps the only place | [Fixed](job-idle-suspect-keeps-others-waiting.md) |
| COMMIT with four open cursors waits out an outage | [Fixed](job-cursors-wait-out-outage-in-turn.md) |
| The system repeats a failing REGROUP for ever | True, and left so, since a full disk may get room. The pause doubles from 5 s to an hour (`MaintenanceJobsTest.aJobThatFailsIsRetriedEverMoreRarely`). It was not tried beside a real full disk. |
| A drain and its undoing beside a cursor leave two copies | [Was fixed](store-open-cursor-blocks-repair.md). Every seed of the simulation below has that drain. |
| After a takeover, a second plan may reuse adopted task ids | Not reproduced. Only an attempt's first plan used its own range of ids, and now all do. |
| A deep recursion may use up a task's launches | Not reproduced. A worker of four was killed a third of the way through 300 rounds, with UNION and with UNION ALL. Both jobs gave the right answer. |
| `runUntil` looks only at a wave's last stage | Cannot happen, by reading: `TaskDispatcher.awaitStages` keeps the order of starting, and the last stage starts last. No case was found to try. |
| With 100 million files, a new leader is slow to see a missing copy | [Fixed for tables, and not for their history](store-new-leader-overlooks-missing-copy.md) |
| A worker that cannot write shows as `up`, and some bytes are not counted | See K60 among [the catalog's leads](raft-leads-of-d6fb2cd8.md) |
| On a link of 60 Mbit/s, two jobs were retried without a fault | Not reproduced. All nodes shared such a link for 150 s, under twelve clients with shuffles and INSERTs of 900 KB. None of their 82 jobs had a retry. |

## The simulation
`HousekeepingScenario` has an idle cursor, long transactions and several full disks beside all other faults. `CopyCountChecker` compares copies after each command of the catalog, and before each deletion.

| Code | Seeds | Failed |
|---|---|---|
| Before [background rewrites caught up with writers](job-write-waits-for-background-regroup.md) | 924 | 1 |
| After that | 894 | 0 |
| 00b20f13c, seeds 20000 to 29999 | 10,000 | 1 |
| With `simulation-rewrite-gives-up-copy` planted | 40 | 29 |
| With `simulation-cursor-blocks-repair` planted | 39 | 1 |

The first failure, seed 900, was the scenario's own. The network repeated an order to drain after its undoing, which left two machines, and the scenario waited for three copies. It now lets that worker back once more
after the faults. Seed 20559 cost no copy, but found [a hang](job-late-bid-isolates-suspect-again.md).
