# The task scheduler

**In short.** Each task has a thread and yields at checkpoints, in an order that is fair between users. Places bound the memory of suspended tasks, and a task
that waits is noticed from outside. It replaces `TaskSlotPool` and the spare places, which are in cbe1aa43.

## The problem
A task kept its core until it ended, and the oldest attempt went first. At cbe1aa43, on three workers of one core, a job of 0.1 s took 14 s beside one large job
and 166 s beside six. Endless jobs of five users [stopped everybody's](bugs/job-long-tasks-starve-other-users.md). Each earlier fix had added a pool of threads.

## Yielding
| Option | Outcome |
|---|---|
| Operators as state machines that return when their time is up | Not built. All operators would be written again, twice, since the engine's rewrite follows. |
| Virtual threads | Not built. They give no control of the order, and a file read or a native codec keeps the carrier. |
| A thread for each task, shared by the operating system | Not built. Shares would follow threads and not users, and nothing would bound memory. |
| **A thread for each task, and a turn for each core** | Built. The places that checked for cancellation now also read one volatile flag. A ticker runs only while a task waits. |

## Waiting for a disk, a link or a lock
The plan was to give the core up around each read. But a cached read takes microseconds, and a reader that then waited for another task's 50 ms would do twenty reads a second.
So nothing announces a wait. Every 25 ms the ticker looks at each running thread. One that has computed for under half of that time, and is now in native code or at a lock,
stops counting as a core's user, and goes on running. Processor time alone would not do: on a busy machine, or after a collection, every thread would look blocked, and more tasks would start just when memory is short.
The same rule covers a hung disk, which had a mechanism of its own, and a task that waits for a shared hash table whose builder is suspended.

## Memory
A suspended task keeps its memory, some of which no reservation counts. So the tasks that have started are bounded, and one must sometimes be evicted and run again. These rules were weighed by reasoning, and only the last was built.

| Rule | Why not |
|---|---|
| Evict a long task whenever a new job finds no place | Under steady overload with tasks of a second or two, every job would lose its first tasks: about 30% waste. |
| Let a task keep its place for four times as long after each eviction | Long tasks would run up to 2.3 times. |
| A budget for waste, as a share of the worker's time | An endless task's loss grows faster than the budget, so the hang would be back. |
| **Places for short jobs, in which a task that turns out long runs only on idle cores** | Its loss is frozen at about a quarter of a second, so evicting it is cheap. A long job evicts only after 20 s without a free place, and never the task that has run longest. |

`CoreAllocatorTest` simulates 16 jobs at a time, with tasks from 20 ms to 20 s. Evictions waste 4.3% of one core, and 0.5% of four.
At first a free place always went to a task that overstayed, which [starved other jobs](bugs/scheduler-and-csv-review.md).
**A weakness that a review found.** Every new job counts as short, so one that comes right behind 44 endless jobs of its own user waits 45 s while each is tried. Evicting without a new second of patience cut that only to 30 s,
and raised the waste to 6.2%, so it was not kept. Queries of system tables go ahead of such jobs. The cure is admission by predicted work.

Memory is taken back only by eviction, and by refusing a reservation that grows. No suspended operator is asked to spill; [splits](splits.md) will make tasks too short for that to matter, if we guess right.

## The order
Virtual time, as in Linux's scheduler, needs a floor for users who come back. A user with one task on four cores drags that floor down, and a handicapped user pushes it up.
Service that halves every 1.5 s needs no floor, and gives a newcomer the cores for a good half second. Levels of eightfold service within a user are Trino's idea.
Users are equal, so six large jobs of six users still end together. [Pools, priorities and deadlines](pools.md) are further terms of the same order.

## Admission
Long jobs also held a coordinator's places and its memory claims. Preempting a whole job would throw its finished stages away, and the workers now protect themselves. So a user who has no running job starts beyond the capacity while few of the running
jobs are short. If such a job is long too, the next waits longer, so the surplus grows with the root of the time. It ends at 128, because each job's plan is in the coordinator's heap. [Admission by predicted work](pools.md#admission) came later.

## Measured
Three workers of one core, on a busy machine, one run. Thirty users take turns to send a small job each second, and each large job is another user's. Every answer was checked.

| Small jobs: median, slowest in s | Alone | Beside one large job | Two | Six |
|---|---|---|---|---|
| cbe1aa43, on another machine | 0.10, 0.14 | 14, 19 | | 166, 174 |
| With the scheduler | 0.07, 0.10 | 0.07, 0.14 | 0.08, 0.10 | 0.09, 0.20 |

[The scoreboard](scoreboard.md) has the alternating runs, and what the night pays.
