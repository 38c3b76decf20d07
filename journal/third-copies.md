# Third copies use spare capacity

**Decision.** The writer sends a recomputable output's third copy in the background, and abandons it if its link is saturated.
Repair makes it when both links have room, or with a job's priority once it has waited an hour.

## The problem
On 100 machines, copies of outputs were 170 GB of a round's 314. No job waits for half of those bytes, the third replicas. Reading
the code showed a second waste: repair left a new file alone for two rounds after its job *began*, so the third copy of any job
that ran longer than two seconds could be sent twice, by the writer and by repair.

## Who sends it
| | Outcome |
|---|---|
| The writer queues it until there is room | Not built. The queue is lost in a restart, and repair cannot know what it holds, so both would send the file. |
| Repair always sends it | Not built. On a fast network every job would cost another entry in the catalog's log, and stay on two copies for seconds. |
| **The writer while there is room, and otherwise repair** | Built. |

The writer's background chunks wait while exchanges or second copies have a backlog, and it abandons the replica once its
[pressure](congestion.md#speculative-tasks) passes 0.35. Repair leaves a file alone for three rounds after its job has *ended* and
its writer's heartbeats have stopped listing it as being copied. (The three rounds alone were our first attempt. On a slow link a
writer needs longer, and the copy was again sent twice.) Repair's transfers now outlast its rounds, so a background copy that is
crawling never holds up a file that is down to one copy; such a file's background transfer is cancelled and made again in the
foreground.

Rows are recomputable if the job reads published tables, none of which it replaces or appends to. COPY, import, VALUES and
`ALTER TABLE` therefore never wait, and nor do replicated tables.

## The deadline
Files carry no time, and adding one would have changed the catalog's largest structure. But attempts are numbered in order. Every
coordinator notes, a hundred times an hour, the oldest attempt that lacks a copy and the newest that exists (`ReplicaDeadlineTracker`). A file between
the two numbers of an hour ago is overdue. So an old file that has just lost a copy gets its own hour, and a takeover resets nothing. If all
coordinators restart, the hour starts again. `--copy-deadline` sets it.

## Second copies must be spread evenly
With only second copies on the network, the order within copysets began to matter. Workers had been assigned copyset by copyset,
which made worker *i* send to 2*i* + 1: of an even number of workers, half would have received two streams and half none. This was
found by reading, before any run. Now all second members are assigned before any third member, and a test checks that they form a
permutation. Where racks are named, the job waits for a copy in another rack, on a substitute if no member of the copyset there is
up.

## Counting
`replica_bytes` includes a third copy that is still to come, at its full size, so a job is charged for all that it causes.
`system.tables.pending_copy_bytes` is the backlog.

## Left alone
- Repair looks at the 1,000 most urgent files. If all of those belong to saturated workers, later ones wait although their links have room.
- A background copy that the writer gives up half way has wasted that half. It was spare capacity, and no figure counts it.
