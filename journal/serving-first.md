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

Serving has a niceness of 0, short jobs and the quick compiler 5, and long jobs, background jobs and the optimizing compiler 10. Each step gets a third of the one before, so an inversion of priorities lasts for tens of milliseconds at most.
With 10 for all tasks, a small job would get a tenth of a core that a large exchange keeps serving. Partitioning for other workers always counts as short.

## What a niceness drags along
- **A thread cannot rise again.** A task sinks at a checkpoint when its job turns long, and its thread then ends with it.
- **New threads inherit it.** The JDK's pools start a thread from whichever thread needs one, even to replace one that has ended. So `PriorityThreadPool` has its threads started by one that is never lowered.
  Any task that completes a future may start a carrier of virtual threads, the timer of futures or one of Netty's threads. Those are all started before the first task. Threads that read ahead for tasks may inherit.
- **A task that is preempted in a system call looked blocked,** and the scheduler would have started another beside it. It now asks the kernel whether the thread is runnable.
- **Tasks wait for the processor more,** which was [taken for slowness](worker-speed.md#busy-is-not-slow).
- **Other programs in the same scheduling group gain on our tasks too.** A service or a session of its own keeps them apart.
