# One scheduler

**In short.** A module without I/O, clock or threads decides where each task runs. It expects a time at which each worker will be done, and moves a task to a candidate that would end it sooner.
That one rule replaces routing, stealing and speculation. It differs only in its price: nothing while the task waits, a recall once it is sent, and a hedge once it runs.

## The problem
[On 500 machines](target-mix-on-500-machines.md) every wide job waited for its slowest worker, and large jobs repeated 99 GB beside 68 GB of exchanges. `TaskRouter` had 38% of a coordinator's samples.
Dispatch had three mechanisms, none of which knew a worker's speed. Each looked at all tasks or all batches at each event. Hedges were charged only when they ended, so any number could start on the same credit.

## When to bind a task
| Option | Verdict |
|---|---|
| Send all, and recall what has not started | [The former design](kept-work.md). A slow worker fetches the input of all its tasks, and the stage's times are learnt only at its end. |
| Send one task for each core, and the next on each answer | Not built. Each message asks every sender again, and fetches and builds its broadcasts again. A small job would gain round trips. |
| **Send two messages of about two seconds at a time** | Chosen. A stage of under four seconds is one message, as before. So is one with a broadcast. Recalls stay, for what was bound wrongly. |

So late binding matters only to long stages. Most of the gain comes earlier, from moving tasks before the first message is sent.

## Chains of moves
A slice has three holders. If only the other two help a slow worker, each gets half of its tasks, and the stage takes 1.5 times as long however finely it is cut. Idle workers that steal cannot do better, since nobody is idle until the end.
So the search goes on from a helper to the holders of that helper's own tasks, through at most 64 workers. With N tasks for each worker, slow workers then cost (N + 1) / N.

The simulation (`UnevenFleet`) has 500 workers, of which 3% have a quarter of the speed, and tasks of a quarter of a second. These are times over those on equal workers, for two seeds and a search through 24 workers.

| Tasks for each worker | Heartbeats tell their speed | They also count as lagging | Only their queue shows it | Nothing shows it |
|---|---|---|---|---|
| 4 | 1.22; 1.23 | 1.23; 1.23 | 1.22; 1.22 | 2.00; 2.01 |
| 8 | 1.11; 1.11 | 1.11; 1.11 | 1.47; 1.34 | 1.71; 1.72 |
| 16 | 1.11; 1.11 | 1.11; 1.11 | 1.27; 1.23 | 1.50; 1.52 |

With one task for each worker it is 1.95, and no scheduler can do better.

## What failed
- **A lagging worker at first gave up all its tasks, at any price.** In one seed two slices each had two lagging holders and the same third, which got both: 2.46 times. Now it keeps what the others would end much later. That seed still had 1.5 to 1.6.
- **Speeds were taken as measured.** A slow worker that seemed a fifth quicker than it was kept a task too many, and each of those costs four: 1.40 to 1.48 times. Counting it as the slowest that it may be gave 1.11.
- **The search looked at the last eight tasks of a queue.** After a few moves those were all the slow worker's, so no chain went on. Lagging workers cost up to 1.99 times at eight tasks. It now looks at both ends.
- **A search through 24 workers** passed three seeds of 1,000 workers, and then missed 1.2 in two of twenty, with up to 1.22: where slow workers lay close together, it found none that had room. Through 64, all twenty have 1.10 to 1.12.
- **Slow workers earned the credit for their own hedges,** since the budget counted their time. With a third of the workers slow, 20% of the work was repeated. It now counts a typical worker's time, and under 6% is.
- **An output on a slow sender was never hedged.** Every helper seemed overdue, because its own readers were waiting for that very output.
- **Every row was guessed to cost 100 ns** until a stage's first answer. That is several times too much for a plain scan, and would have spread small jobs again. The guess is now the planner's own.
- **Writers of a second layout were recalled** to the third member of their copyset, which made a further copy. They now stay.

## Noise
Among 48 workers, some pair's queues always differ by enough to seem worth a move. So paces within 1.5 times of the mean count as equal, and the first quarter of a second that a batch is late counts for nothing.
A late task on a worker of normal speed is probably large, and its copy would take as long. Only a quarter of such time counts towards a hedge.

## Outputs on a slow sender
Nothing tells how long a lagging worker will take to send its outputs, and sending is far cheaper than computing. So they are made again only once a reader has waited for as long as that would take.
A heartbeat says which batches wait for their input, since on a busy worker some task always waits for some transfer. A silent sender's outputs are made again as soon as a reader is seen to wait.
At first the readers were then asked to stop fetching, and were sent again. Now they [go on](moved-outputs.md).

## The cost of an event
A stage keeps the set of its unreadable outputs, so a healthy task's inputs are checked in constant time. A task that misses an input waits at that stage, and its worker's other tasks stay where they were planned.
Each worker is looked at again after a quarter of its expected time, and each look is bounded.
The simulation counts the scheduler's questions. With a tenth of the workers slow, a task among 100,000 costs at most 1.25 times as many as among 1,000.

## On real workers
One run of `bench uneven-fleet` had eight workers that were not pinned, on a machine with four times as many threads to run as cores. So its times say little, and the former design was not run beside it. Stages were not yet cut finer than into slices.

| Phase | Wide jobs' mean, over the healthy one | Repeated, of what was exchanged |
|---|---|---|
| Healthy, four times | | Nothing |
| One worker at a quarter of its speed | 1.03 | 2% |
| A pause of 6 s every 12 s | **1.89** | 7% |

The real coordinator over 200 stand-ins, of which six were slow, gave **1.93**. That job grouped by a key with very many values and wrote the groups, so the planner left each worker one task in each stage.
The scheduler can only be as even as the tasks are small.
