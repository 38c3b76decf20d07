# Background jobs

## The problem
Second layouts and compaction need work that no client asks for. Its bytes must be counted like any job's, or every figure about
layouts would flatter them. It must not delay users. And it must happen during a busy night, because that is when a layout pays: in the
freight night the queue is never empty, and the first layout has earned its build after three of the 225 rounds. These choices were
reasoned, except where a figure is given.

## What a background job is
| Option | Why not, or why |
|---|---|
| A service of its own, like repair | It would need its own pinning, fencing, commit, retries and counters. |
| A new kind of job in the catalog | Every place that handles a job would gain a case. |
| **An ordinary SQL statement of a built-in user** | Recording, the byte bound, takeover and `CANCEL JOB` all work unchanged, and an operator can run the same statement by hand. |

A `MaintenanceJobGenerator` only lists statements. It keeps no promise about what happened to the last ones, and starts from the catalog's
state each time. So moving the work to another coordinator needs no handover. If two coordinators briefly both believe that they have
served longest, the second finds the first one's unfinished job on that table and leaves it alone, or loses the race at Commit.

The user `system` is not stored among the users, so no password can be set for it. The parser refuses `CREATE USER system`. The catalog
cannot, because it must replay old logs in which that name was free. An old user of that name has another identity, and gains nothing.

## Low priority
| Option | Why not, or why |
|---|---|
| Run only when the cluster is idle | No layout would be built during the night that needs it. |
| Queue as one more user | With 300 users it would be fair, but each background job would take a user's turn, and could make a heavy job wait for memory. |
| Queue behind all users, and move up with age | The same, only later, and it needs a deadline that nobody can choose well. |
| Priorities in the workers' schedulers | The most exact. But a running task is never preempted, so a build that found a worker idle would still fill all its slots. |
| **Bypass admission, and limit the work instead** | It can neither starve nor displace a job, and needs no change to workers. |

While users have jobs, each planner has one job running, that job has one task on each worker at a time, and a pause as long as the job
follows it. On a worker of 8 cores, that is on average at most a sixteenth of its slots for each planner.

In a freight night at scale 1 with 8 jobs at a time, on a busy machine, each of 16 builds took between 0.3 and 1.0 s.

## What is left
- A background job's exchanges have the same network priority as a user's. On a full link they are limited only by having one task a worker.
- A worker of one core gives a running build its only slot for the length of one task.
- A background job that is taken over from a dead coordinator counts as a running job in the users' queue.
