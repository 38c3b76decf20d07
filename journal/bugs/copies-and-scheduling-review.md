# A review of computed copies, several disks, kept work and pools

A model that had not written them tried to break [computed copies](../computed-copies.md), [several disks](../disks.md), [kept work](../kept-work.md) and [pools](../pools.md) at c8d1d001.
It read the code, and ran each case once on a local cluster of three coordinators and four one-core workers of 600 MB, which computed every copy that they could. It found no wrong answer and no lost row.

## Found and fixed
| Fault | How it was known | Fix | Test |
|---|---|---|---|
| An open cursor kept its place in a pool with `max_jobs`. The pool's jobs at other coordinators waited until it was closed, so a program that reads on one connection and writes on another hung. | Reproduced on the cluster | The catalog lists the claims to places, and each coordinator deals them, without the queries that only wait for their clients. While a pool is contended, a coordinator with a queue asks the others for those. | `job-open-cursor-holds-pool-place` |
| A takeover started up to sixteen jobs at each coordinator, also those that had been waiting for their pool. | Read | In a pool with a limit, a job that had not begun is queued again, and does not count among the sixteen. | `PoolsAndPrioritiesTest` |
| A disk that was unmounted passed its checks if its folder was the mount point, or if a spill made the folder again. Its lost replicas still counted until something read or listed them. | Read | The check compares the folder's device and inode with those at the start. | `SeveralDisksTest` |

A log entry for each query that starts to send its rows would also have freed the cursor's place, but every query would pay for it.

**What failed.** In the first fix of the takeover, the test did not find all nineteen waiting jobs in the queue: a waiting job's thread could take the pool's only place before the running job's did.
Running jobs now take their places before any thread starts. One that is not among the first sixteen to be taken over can still exceed the limit.

## Tried, and held
| What | Cases |
|---|---|
| Adoption | Seven writes whose coordinator was killed after 1.3 s: a replaced view, an INSERT into the input, UPDATE and MERGE with a DELETE from their target, LIMIT and `now()`. Two of them were taken over twice. A case with a DELETE from the input ended before its kill, and shows nothing. |
| A worker that ran 30% of the time | Broadcasts, a scalar subquery, shared subplans, three stages and a write gave the same rows, far within the byte bound. No case came near that bound. |
| Copies | After seven cancelled writes and a killed worker, each of 47 files had three equal copies, and no draft was left. |
| A disk that fails during a write, after the fix | The write succeeded, and 30 s later all 56 files had three copies. |
| Small memory | Tables of 1,499 numbers, of 399 texts and of texts of a megabyte were written, copied and read. |
| Admission | Sixty endless jobs that timed out left no job running or queued. Users cannot change pools, bad limits are refused, and deadlines in the years 1 and 290,000 work. |
| Predicted columns, in process | Each of five related columns was dropped and added again with another type. The others kept their values. |
| `COPY (FORMAT blocks)`, in process | Of 2,000 blocks with changed bytes and a mended checksum, at all four levels, 1,670 got an error of class 22, and the other 330 loaded rows that could be read. |

No job fell back to the naive plan. Evicted writers, dropped retired outputs and stages that start singly were only read.

## Left as it is
- A stolen task of a shared subplan makes its readers move rows that they would have read in place. One job's `shuffled_bytes` rose from 540 bytes to 16 MB, with no `retry_bytes`, against a bound of 1,134 MB.
- By reading: a task's message names the holders of a file that lacks its third copy. If that copy arrives before a takeover, the task is run again instead of being adopted.
