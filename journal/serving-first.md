# Serving before computing

## The problem
On a machine of one core, the threads that answer calls, serve fetches and store copies shared the core equally with tasks and compilers. Other machines wait for the first kind, and often hundreds of them.
On [200 machines](where-the-time-goes.md#what-stands-in-the-way), a niceness of 10 that we gave to tasks and compilers from outside cut small jobs' slowest 1% from 53 to 13 s, in one run.

**The invariant:** no thread that serves runs below a task, and no short job's task below a long one's.

## The options
| Option | Verdict |
|---|---|
| Java's thread priorities | On Linux they do nothing, unless the JVM runs as root or prints a warning at each start |
| Raise the serving threads | It needs privileges |
| Tasks pause at their checkpoints while a call is being served | It does not reach the compilers, nor other workers on the machine |
| `SCHED_IDLE` for tasks | A task that holds a lock would get a 300th of a busy core |
| **Threads lower themselves with `setpriority`** | Chosen, and the only one built |

Serving and the quick compiler have a niceness of 0, short jobs and the optimizing compiler 5, and long and background jobs 10. Each step gets a third of the one before, so an inversion of priorities lasts for tens of milliseconds at most.
With 10 for all tasks, a small job would get a tenth of a core that a large exchange keeps serving. Partitioning for other workers always counts as short.

## What we measured
Four workers were pinned to a core each, with TLS. Two users repeated a grouping of 16 million rows, while five small jobs arrived each second, for 40 s. The variants took turns twice, on a machine with a load of 40 to 110.

| Niceness of short; long tasks | Small jobs' median, s | Their 99th percentile, s | Wide jobs done |
|---|---|---|---|
| None | 0.16; 0.12 | 0.49; 0.44 | 71; 89 |
| **5; 10** | 0.15; 0.11 | 0.41; 0.98 | 74; 89 |
| 10; 10 | 0.16; 0.16 | 0.50; 0.47 | 61; 68 |

**That shows no gain,** and the machine's other load moved the figures more than the variants did. Four workers make few calls, and their jobs were too short to queue. Full cores follow below.
The runs do show the invariant: only the threads of tasks and compilers had a niceness at their ends.

### The compilers were too low at first
Those runs had the quick compiler at 5 and the optimizing one at 10. On 493 machines that had just been restarted, the first minute was then very slow, though no run without a niceness was as cold. So we restarted three pinned workers
into three wide users and the same small jobs. The variants ran once, side by side on different cores, at a load of 160.

| Niceness | Wide jobs done in each 15 s | Small jobs' median in each, s |
|---|---|---|
| None | 6; 19; 33 | 6.0; 0.40; 0.19 |
| Short tasks and the quick compiler 5; long tasks and the optimizing compiler 10 | 6; 24; 35 | 4.5; 0.22; 0.14 |
| All tasks and both compilers 5 | 9; 31; 50 | 4.1; 0.20; 0.14 |

On these full cores a niceness does help small jobs. The optimizing compiler is better off beside the short tasks than below them, and both compilers moved up a step.

## What a niceness drags along
- **A thread cannot rise again.** A task sinks at a checkpoint when its job turns long, and its thread then ends with it.
- **New threads inherit it.** The JDK's pools start a thread from whichever thread needs one, even to replace one that has ended. So `PriorityThreadPool` has its threads started by one that is never lowered.
  Any task that completes a future may start a carrier of virtual threads, the timer of futures or one of Netty's threads. Those are all started before the first task. Threads that read ahead for tasks may inherit.
- **A task that is preempted in a system call looked blocked,** and the scheduler would have started another beside it. It now asks the kernel whether the thread is runnable.
- **Tasks wait for the processor more,** which was [taken for slowness](worker-speed.md#busy-is-not-slow).
- **Other programs in the same scheduling group gain on our tasks too.** A service or a session of its own keeps them apart.
