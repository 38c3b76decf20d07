# An outside check of the promises

The project's own tests share its authors' blind spots. This check listed the promises from the design, the interface and `docs/`,
and held a real cluster to them with a client of its own, in Python, with PostgreSQL as the reference. It uses no code of the
project. The machine's load average was 60 to 160, so times say little.

## What is promised, and how it was checked
| Promise | Check |
|---|---|
| Right, also in order | Random chains of jobs, each reading the last one's output, against PostgreSQL: outer joins on NULL keys, six key types (with NaN, -0.0 and 2^53+1), swapped key orders, hash against range, unequal partition counts, skew, empty tables |
| Verified | Two clients split and re-lay those inputs all the time |
| Atomic; one snapshot | Tagged batches go into two tables that are being re-laid. A reader must see each whole and once, never a failed one, and never one without those confirmed before it. |
| Durable; no lost update | What was confirmed or seen stays, and a counter equals its increments. Each run ends by killing everything, spoiling a worker's and a catalog member's disk, and reading every table. |
| Synced on two machines | `strace` must see each new file and its folder synced by two workers, and the log by two members, before the reply (20 jobs). With one machine up, writes are refused. |
| Three copies follow, and outlast two disks; drain | Awaited after each loss of a worker's disk. Two disks emptied at once. With every copy gone, a read fails. |
| One outcome for a key | Keys sent again after broken connections, cancels and errors, long after, and to two coordinators at once |
| Error codes; `system.jobs` | Nothing appears after a definite error or a last refusal. A job's row is there, on any coordinator, when it returns. |
| Frugal | Every job against its own `naive_bytes`. Half of the random ones are run again under `naive`, and both figures held against that. |
| Honest under overload | 200 more clients against queues of four, under faults |
| Planning under 3 s | Every job, with no allowance for pauses, and 27 statements written to be hard |
| A bad disk catches up first | A majority of the catalog is started that lacks confirmed writes, and must not answer. Nor must three empty members. |

The faults strike every role, up to four at once: kill, pause, an emptied or rolled-back folder, flipped bits, and four kinds of
cut. Fifteen forgeries of a record, such as a lost batch or one byte over the bound, were each caught.

**Not checked:** real power cuts, full disks, skewed clocks, spilling, backup and restore, a key's 24 hours, fairness between users,
the Spark engine, and scale.

## Runs
| Commit | Run | Faults | Jobs | Answers compared | Naive twins | Breaches |
|---|---|--:|--:|--:|--:|---|
| 624e291 | 4 workers, 3 coordinators, 3 members | 36 | 5,500 | 1,141 | 181 | none |
| 79f81d3* | 6 workers on 3 machines, 5 members | 18 | 1,869 | 358 | 59 | none |
| e144446 | Overload: 17,545 refusals | 6 | 18,618 | 30 | 3 | none |
| **8abdbfd** | As the first, with the new transport | 19 | 2,061 | 456 | 66 | none |

\* Before a rebase. The single experiments ran at 624e291 and 8e57fff, and the hard statements again at 79f81d3*.
The check was wrong once: it took the error for another statement under a used key for a second outcome. That error is now documented.

## Findings
1. **Fourteen WITH queries that each join the last to itself killed the coordinator**, and a client that resends would kill the
   next. The plan checker copies a held plan's facts for each reader, so they double at each step. Now refused with 54001.
2. **So did NOT IN nested 14 deep.** Its subquery is read twice. A plan of over 10,000 operators is now refused with 54001.
   Both are limits, not cures: the queries are lawful.
3. **Open: planning can exceed 3 s.** `k NOT IN (...) OR j = 1` nested 8 and 9 deep took 3.4 and 7.9 s.
4. **Open: the flood fails at the queues that are shipped**; see (c) below. Its clients shared the nodes' cores;
   [with cores of their own](fault-testing.md) it reached 81%.
5. **Open: the launcher keeps stale generated sources.** A tree built before 78ff7f7 did not build after it until `target` was removed.

## Tests that were changed after they had failed
| | Was the test wrong? | Was its replacement as strict? |
|---|---|---|
| (a) A pause is taken off planning time | Yes: a stopped process cannot plan | **No.** It took off any coordinator's pause, and the recovery after it, even from a shorter planning. Now only a measured pause of the job's own coordinator that fits into its planning. That held for 3,065 jobs under 20 pauses, one of them planned for 7.7 s. |
| (b) Cutting off catalog followers | Yes: the fault dropped no packet | **Nearly.** An unheard *leader* lost its answers too, and so could no longer serve a stale read. Answers are now lost only if it made no call. Three such faults broke no promise; the run was stopped before its check of garbage. |
| (c) The flood's queues cut to 200 | Yes: nothing could be refused | **No.** It needed more clients, not a smaller queue than is shipped. With 1,000 again, and 3,000 clients, **the system fails** at e144446, on four shared cores: 77% of the peak at 6.7 times its arrivals, memory from 2.1 GB midway to 3.7, and 119 of 4,202 jobs unanswered after three minutes. No answer was wrong. |
| (d) The missing fence, one pause at a time | Too weak, rather | Yes, no limit moved. But it shows only that the checker *can* see the bug; the default mix missed it. The same command without the bug had no record. It breaks no promise, though it took four `origin` files for garbage, as 74b9b75 no longer does. |
| (e) Two errors excused in the simulation; no drain before joining | Yes, all three | The drain, yes. The errors, **no**: any reason not to split passed, and "no copy can be read" at any time. Now only a replicated table, and only after the documented wait of 15 s. Seeds 0 to 299 pass. |
| (f) A broadcast join may split a `single` input | Yes | **Nearly.** It exempted any operator with a replicated input. Now only a join that need not track that input's matches. 3,000 jobs pass. |
