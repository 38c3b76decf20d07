# Jobs avoid the workers that other jobs crowd

**Decision.** A coordinator places a job by the messages that workers have now. A narrow job's exchanges leave crowded workers, and a task that waits behind other jobs is recalled or hedged.

## The problem
On [200 machines](where-the-time-goes.md) one set of tables had 37% of the jobs, on four slices. Its tasks waited 100 to 370 ms for a core, and those of the other small sets 10 to 40.
Its stages' records showed that all twelve holders were in use, so the fault was not a missing holder. But queues were known from heartbeats, averaged over six seconds, and a job lasts for less than one.
On 493 machines, waiting for a core was 60% of small jobs' tails while the fleet was mostly idle. One load waited 75 s for a single task behind other jobs.

## Placing a job
`bench stand-in-fleet --parts HOT` has 16 clients that group one narrow table, on 200 stand-ins and two coordinators. Each line is one run on a busy machine, which was busiest during the first.

| | Jobs a second | Typical; slowest 1%, ms |
|---|---|---|
| Queues from heartbeats | 15.1 | 916; 2,367 |
| Each coordinator counts its own messages (`WorkerQueues`) | 27.9 | 559; 878 |
| And exchanges leave crowded workers | 34.4 | 450; 714 |

A message counts as one task for each core at most, since a worker's jobs take turns. The other coordinator's work is still known only from heartbeats.
**The last line flatters,** because a stand-in's copies are free. A writer outside the copyset sends three copies and not two, and repair then removes its own. So helpers are taken only while links are free, and only for narrow stages.
Each worker has four fixed helpers. Random ones were not tried, as each new pair of workers pays for a handshake.

| Not built | Why |
|---|---|
| Send a worker's queue with each answer | It would show the other coordinator's work sooner, but only on workers that this one has just used. |
| Let the scheduler move such tasks | It asks for a quarter of a second of gain, and it guesses a small job's tasks at much less. |
| Count a machine's other workers in a worker's queue | Each of them takes one turn however long its queue is. Work is levelled over machines already. |

## A task behind other jobs
The scheduler took a worker's first message to have started, and a late task on a worker of normal speed to be large. Neither holds beside other jobs.
Now every task of such a message may be recalled, and its worker refuses those that have started. One that has is hedged once other jobs have cost it half as much again as a repeat would take.
A lagging worker's task was not hedged once its expected time was nearly over, so it is now taken to need half of that time at least. These three have been tested only in `UnevenFleetTest`.

At first any delay by other jobs counted. On a machine with five times as many threads running as cores, `BenchmarkWorkloadsTest` and `SlowNetworkTest` then each saw one task repeated without a fault. Their logs were not kept, so that this rule did it is inferred.
Such a hedge now needs a delay of 5 s. So does the recall of a worker's first tasks if they fetch an exchange: on links of 2 Mbit/s recalls threw away up to 6% of all bytes. The waits on 493 machines that it is meant for were 8 to 75 s.

## A thousand stand-ins
Thirty of them had a quarter of the speed, and each had eight tasks of half a second in a scan. Equal workers took 4.1 to 4.3 s for it, and the others can at best take 4.5.
They took 5.1 and 5.3 s, since some had ten tasks. The planner's guess at a task's time was far too low, so one task less seemed too small a gain for a chain of moves. With gains measured in tasks it took **4.7 s**.
No whole run on 1,000 was valid, as the machine was too busy. On 300 with nine slow ones, jobs of three stages took 15.0 s. Equal workers took 14.5 s, and 13.2 in their quieter run, so that is **1.04 to 1.14 times**.

A coordinator took 0.68 ms for each task in a job of 5,000 tasks, and 0.59 ms among 50,000. A stage has at most 16,384, so that job could not have 100,000.
With relays, two fifths of its samples went into listing the same relays for each task of a message. A message now lists them once, which has not been timed.

The first job was a self-join, which the stand-ins' invented statistics turned into a broadcast of the whole table. The job is now two windows.
A stand-in counts a relay's rows wrongly, so it reports enough memory to need none. Its process also runs out of sockets on a machine so busy that it misses heartbeats.
