# What an output's replicas cost

**In short.** A stage's small files are sent and synced together, and replicated tables spread from worker to worker.

## The problem
A freight job at scale 1 writes 15 files of 48 KB at the median. Each task synced its own file and sent it to two workers by
itself: for each job 30 calls, 45 file syncs and up to 45 syncs of a folder, with six virtual threads and a timer for each task.

## Small files travel together
The tasks that a worker receives in one message report their outcomes together, so a small file loses nothing by waiting for the
others. All the files for one worker then share a chunk on the network and a sync of that worker's folder. That makes 12 calls for
each job on four workers, and at most 16 syncs of a folder. As soon as a full chunk is waiting it is sent, so large files still
travel while other tasks compute.

Workers' CPU seconds for 80 jobs on four shared cores, two runs of each, alternating. The commits are "Send a stage's small files
together" and its parent.

| | First 80: before | After | Third 80: before | After |
|---|---|---|---|---|
| Virtual, sync and I/O threads | 8.2, 8.5 | 6.5, 6.3 | 4.4, 4.2 | 3.4, 4.0 |
| Operators, which did not change | 19.2, 18.6 | 17.9, 18.4 | 7.4, 7.0 | 7.2, 7.8 |

## When a substitute receives a replica
A spare worker, outside the file's copyset, used to be sent a replica whenever the second replica had not arrived in time. On a
full link all copies are late, so that would add half again to their bytes. Now the writer waits for as long as the copyset's
members accept any chunks at all. This was reasoned, and not measured on a slow network.

## A replicated table
Its writer sent every copy, two at a time: on 600 workers 599 times the table through one link, in 300 steps. Now the writer tells
each worker that has the table to forward it, and the holders double with each step. The writer keeps the list of holders, as
before, and sends a copy itself if a forwarded one fails. This is tested on 24 workers in one process, and has not been timed.

## Not done: small files in a log
What remains is the file system: creating, syncing, naming and at last deleting 45 files is about 5% of the workers' CPU. A
throwaway program wrote files of 48 KB three at a time, on ext4 without a journal, beside other users of the disk:

| | CPU for each file, µs, three runs |
|---|---|
| Each file synced, named and its folder synced | 1285, 917, 1062 |
| One sync of the folder for three | 612, 1112, 1213 |
| The same, but all written before any is synced | 759, 807, 1032 |
| Three in one file | 428, 463, 535 |
| Appended to one log, and that synced | 140, 127, 206 |

**A wrong guess:** that the folder's syncs were the cost. Sharing them is lost in the noise; the gain above is in calls and threads.

A log would save some 35 ms for each job at scale 1, and next to nothing once files are large or workers many. It needs a format,
recovery, and compaction before a dropped table's space comes back. A copy would no longer be a Parquet file with a name, which is
what the fault tests and the simulation look for on the disks to check that a job is durable. We decided that the saving was not
worth that.
