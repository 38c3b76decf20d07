# An outside check of the promises

**In short.** Models that had not written the code checked the promises with clients of their own, and reviewed every changed fault
test.

The project's own tests share its authors' blind spots. This check listed the promises from the design, the interface and `docs/`,
and checked a real cluster against them with a client of its own, in Python, with PostgreSQL as the reference. It uses no code of
the project. It was made up to 8abdbfd, and again at 472e12b, after the work on speed and on rights. The machine's load average
was 35 to 160, so times say little.

## What is promised, and how it was checked
| Promise | Check |
|---|---|
| Right, also in order | Random chains of jobs, each reading the last one's output, against PostgreSQL: outer joins on NULL keys, six key types (with NaN, -0.0 and 2^53+1), swapped key orders, hash against range, unequal partition counts, skew, empty tables |
| Right, whatever is known of the data | Jobs written to mislead found keys, run-time filters, dependent group keys, top-1 and shared NOT IN. Keys are unique but for two NULLs, two NaNs, both zeros or a pair at a batch's edge, or only within each file, or until an INSERT. Eleven queries of 1.5 million rows, in four layouts with a long partition, on workers of 200 MB: eleven jobs spilled. |
| Verified | Two clients split and re-lay those inputs all the time. An INSERT that ends a key's uniqueness, or widens its range, races a query that relies on it. |
| Atomic; one snapshot | Tagged batches go into two tables that are being re-laid. A reader must see each whole and once, never a failed one, and never one without those confirmed before it. |
| Durable; no lost update | What was confirmed or seen stays, and a counter equals its increments. Each run ends by killing everything, spoiling a worker's and a catalog member's disk, and reading every table. |
| Synced on two machines | `strace` must see each new file and its folder synced by two workers, and the log by two members, before the reply (20 jobs). With one machine up, writes are refused. |
| Three copies follow, and outlast two disks; drain | Awaited after each loss of a worker's disk. Two disks emptied at once. With every copy gone, a read fails. |
| One outcome for a key | Keys sent again after broken connections, cancels and errors, long after, and to two coordinators at once |
| Error codes; `system.jobs` | Nothing appears after a definite error or a last refusal. A job's row is there, on any coordinator, when it returns. |
| Frugal | Every job against its own `naive_bytes`. Half of the random ones are run again under `naive`, and both figures are compared with that run. |
| Honest under overload | 200 more clients against queues of four, under faults |
| Planning under 3 s | Every job, with no allowance for pauses, and 27 statements written to be hard |
| Rights | Twenty statements on what is another user's are refused, and the system tables hide it. A grant or a revoke holds at once on another coordinator, and after a blackout. A running write cannot publish after a REVOKE or a CANCEL JOB. A key belongs to its user. |
| A bad disk catches up first | A majority of the catalog is started that lacks confirmed writes, and must not answer. Nor must three empty members. |

Faults are injected into every role, up to four at once: kill, pause, an emptied or rolled-back folder, flipped bits, and four
kinds of cut. Fifteen deliberately falsified records, such as a lost batch or one byte over the bound, were each caught.

**Not checked:** real power cuts, full disks, skewed clocks, backup and restore, a key's 24 hours, fairness between users,
admission by memory, the times given for repair, the scrub, `import` and `export`, the order of a night's jobs, the credentials of
nodes, the Spark engine, and scale.

## Runs
| Commit | Run | Faults | Jobs | Answers compared | Jobs run again under `naive` | Breaches |
|---|---|--:|--:|--:|--:|---|
| 624e291 | 4 workers, 3 coordinators, 3 members | 36 | 5,500 | 1,141 | 181 | none |
| 79f81d3* | 6 workers on 3 machines, 5 members | 18 | 1,869 | 358 | 59 | none |
| e144446 | Overload: 17,545 refusals | 6 | 18,618 | 30 | 3 | none |
| 8abdbfd | As the first, with the new transport | 19 | 2,061 | 456 | 66 | none |
| **472e12b** | As the first, with a new seed | 29 | 5,709 | 1,233 | 198 | none |
| **472e12b** | Misleading jobs; 270 races with an INSERT | 1 | 5,979 | 2,379 | | none |
| **472e12b**† | Both kinds of job, 6 workers on 3 machines; 36 races | 17 | 3,189 | 821 | 80 | none |
| **472e12b** | Overload: 18,902 refusals | 2 | 20,391 | 39 | 8 | none |
| **472e12b** | The single experiments, and the 27 hard statements | 1 | 277 | 77 | 7 | none |
| **472e12b** | Long partitions, rights, and more hard statements, in two runs | 2 | | 91 | 10 | planning: findings 6 and 7 |
| **b1934cf** | After those two fixes: both kinds of job; 30 races | 7 | 1,439 | 400 | 38 | none |

† With relay groups of 2 workers instead of 64, and hot keys from 512 rows, so that so small a cluster may use relays and split
hot keys.

\* Before a rebase. The single experiments first ran at 624e291 and 8e57fff, and the hard statements again at 79f81d3*.
The check was wrong twice. It took the error for another statement under a used key, now documented, for a second outcome, and so
it did two users' jobs under one key. A slip of its own also ended the run of long partitions before its last reading of all tables.

## Findings
No run gave a wrong answer or lost a confirmed write.

1. **Cured: fourteen WITH queries that each join the last to itself killed the coordinator.** The plan checker copied a shared
   subplan's facts for each reader, so they doubled at each step. It now keeps a summary, and the job is planned in 0.4 s.
2. **Cured: so did NOT IN nested 14 deep**, since its subquery was read twice. It is now computed once, and planned in 0.7 s.
3. **Cured: the same, 8 and 9 deep, was planned for 3.4 and 7.9 s.** Now for 0.3 and 0.5 s. The slowest of the 27 took 1.5 s.
4. **The flood failed at the queues that are shipped**; see (c) below. Its clients shared the nodes' four cores. On a quiet machine
   of 32 cores it passed three times of three at a4a6d93. That is the project's figure, which this check did not repeat;
   [on few cores](fault-testing.md#overload) it has still fallen short.
5. **Cured: the launcher kept stale generated sources.** Since ff3e6a2 it builds from nothing.
6. **Limited: a correlated NOT IN still doubles the plan at every level.** Nested 8 and 9 deep it was planned for 4.3 and 6.0 s.
   At 13 it was refused, but after 36 s, and a `statement_timeout` of 25 s did not end that. More than 7 levels are now refused,
   in about a second. That is no cure: the queries are valid, and two of them used to run. Planning as a whole had no clock [until later](bugs/limits-planning-has-no-bound.md).
7. **Mostly cured: each EXISTS with two inequalities, used as a value, doubled the outer plan.** Nine in a select list were planned for
   3.6 s, ten outlasted that timeout on 60 rows, and twelve were refused. The second reading of the outer rows is now shared, so the plan
   grows with the square of their number. Twelve are planned in 1.5 s, and 25 random queries of the kind agree with PostgreSQL.
   Judging by the code, it still doubles within another correlated subquery, or where a filter requires one of the subqueries to hold.
8. **Cured: four planted bugs no longer applied**, so `scripts/planted-bugs` stopped at its first. Nothing in the build notices that.

## Tests that were changed after they had failed
| | Was the test wrong? | Was its replacement as strict? |
|---|---|---|
| (a) A pause is taken off planning time | Yes: a stopped process cannot plan | **No.** It took off any coordinator's pause, and the recovery after it, even from a shorter planning. Now only a measured pause of the job's own coordinator that fits into its planning. That held for 3,065 jobs under 20 pauses, one of them planned for 7.7 s. |
| (b) Cutting off catalog followers | Yes: the fault dropped no packet | **Nearly.** An unheard *leader* lost its answers too, and so could no longer serve a stale read. Answers are now lost only if it made no call. Three such faults broke no promise; the run was stopped before its check of garbage. |
| (c) The flood's queues cut to 200 | Yes: nothing could be refused | **No.** It needed more clients, not a smaller queue than is shipped. With 1,000 again, and 3,000 clients, **the system fails** at e144446, on four shared cores: 77% of the peak at 6.7 times its arrivals, memory from 2.1 GB midway to 3.7, and 119 of 4,202 jobs unanswered after three minutes. No answer was wrong. |
| (d) The missing fence, one pause at a time | Too weak, rather | Yes, no limit moved. But it shows only that the checker *can* see the bug; the default mix missed it. The same command without the bug had no record. It breaks no promise, though it took four `origin` files for garbage, as 74b9b75 no longer does. |
| (e) Two errors excused in the simulation; no drain before joining | Yes, all three | The drain, yes. The errors, **no**: any reason not to split passed, and "no copy can be read" at any time. Now only a replicated table, and only after the documented wait of 15 s. Seeds 0 to 299 pass. |
| (f) A broadcast join may split a `single` input | Yes | **Nearly.** It exempted any operator with a replicated input. Now only a join that need not track that input's matches. 3,000 jobs pass. |

## Tests that were changed with the system
| | Is it as strict as before? |
|---|---|
| (g) A worker's `origin` file is no garbage | Yes. Only that one path is left out, at the top of a worker's folder. Every other byte counts. |
| (h) The simulation creates its users first, as superusers | Yes. No check, rate or limit moved, though each seed now draws other events. It never refuses a right, so rights are not simulated. |
| (i) `JobFaultToleranceTest` reads jobs after the third, not the first | Yes. Two jobs that create users come first, and it still asks for exactly the same two rows. |
| (j) The simulation's transport, and its heartbeat's threads | Yes. Questions, answers and cancellations cross the same links at the same rates, and a question still arrives after its caller has died. Seeds 0 to 299 pass at 472e12b, with 56,674 messages lost, 9,718 late and 58,284 repeated. All eight of its planted bugs are caught, by seed 31 at the latest. The heartbeat's threads are virtual there, so it cannot show one that starves. |
| (k) Nested NOT IN and self-joined WITH must now succeed | Yes. They go deeper than what was refused, and the first counts its scans. But the refusal that was left passed however long it took: finding 6. |

## The second check: full links, racks and write errors
This one was made after the work on slow networks, again by a model that had written none of the code. Its client is kept in
[`scripts/outside-check`](../scripts/outside-check/README.md), so anyone can repeat it. It starts its nodes with `stowage node`, since `up` cannot
name racks: three catalog members, two coordinators, and six workers in racks of four and two. The machine was busy, so times say little.

### The promises
| Promise | Check |
|---|---|
| A fault costs time, never a right answer | Joins of 60,000 rows that exchange both inputs and their output, against answers computed in Python. Each is summed at once, and read row by row at the end. |
| Confirmed data is never lost; nothing partial or failed appears | Batches from COPY, VALUES and SELECT must be read whole, once, and from their confirmation on. A counter must equal its increments. Each run ends by emptying two workers' disks and reading every table. |
| An old or empty disk catches up first | Workers and members come back on both kinds, also after all nodes were killed. Two members that lack a confirmed write are started without the third, and must not answer. |
| One outcome for a key | A fifth of the writes are sent again, to either coordinator. Another text, other COPY rows or another bound parameter must get 22023. |
| Congestion fails no job, repeats no work and gets no worker declared dead | Six clients keep a link of 30 Mbit/s 99% full for three minutes, the last with 2% of the packets lost. No statement may see an error or have a retry, and no incarnation may change. |
| Third copies of computed rows wait, but only until the deadline | With `--copy-deadline 60`, some must wait over 20 s, and all must exist after 105 s. Those two limits are the check's own. |
| Third copies of COPY and VALUES never wait | They must exist within 20 s. |
| The second copy is in another rack | The holders of each partition are read as soon as its job returns. |
| A member recovers from write errors | Its writes fail for 9 s. It must then come back by itself. |

Twelve deliberately falsified records were tried. One passed, because the first six jobs on the capped link were not judged. Now
they are, and all twelve are caught.

### Runs
| Commit | Scenario | Faults | Statements | Tables read whole | Keys used again | Third copies of computed rows, median and longest | Of outside rows, longest | Breaches |
|---|---|--:|--:|--:|--:|---|---|---|
| d08d39a | Congestion | 1 | 1,233 | 136 | 68 | 59 s, 70 s | 0.0 s | findings 1 to 3 |
| d08d39a | Faults, seed 1 | 20 | 2,944 | 126 | 173 |  |  | none |
| 204c9e4* | Congestion | 1 | 1,260 | 134 | 75 | 59 s, 66 s | 1.3 s | none |
| 204c9e4* | Faults, seed 2 | 20 | 4,042 | 150 | 289 |  |  | none |
| e748b5c | Congestion | 1 | 1,251 | 137 | 84 | 57 s, 66 s | 1.6 s | none |
| e748b5c | Faults, seed 3 | 20 | 4,068 | 152 | 277 |  |  | none |
| bf71881 | Congestion | 1 | 1,256 | 137 | 72 | 58 s, 66 s | 0.1 s | none |
| bf71881 | Faults, seed 4 | 20 | 3,530 | 130 | 248 |  |  | none |
| **4fde0d1** | Congestion | 1 | 1,284 | 138 | 77 | 58 s, 65 s | 0.0 s | none |
| **4fde0d1** | Faults, seed 5 | 20 | 3,198 | 122 | 222 |  |  | none |

\* Before a rebase. Copies are looked at about every two seconds. The fault in a congestion run is the loss of two disks at its end.

### Findings
No run gave a wrong answer, lost a confirmed write, or gave a key two outcomes. Under faults a few statements failed with 58030, as
documented: a query whose worker died while it delivered rows, or a COPY whose coordinator died.

1. **Cured: on a full link, a job could be published with all its copies in one rack.** When the copy to the other rack is slow,
   the writer also tries a spare worker outside the copyset. It was told which members of the copyset share its rack, but not
   which spares do, so any spare counted as another rack. It affected one partition in 746, so the clean runs since prove little
   by themselves. `TaskPlacementTest` fails without the cure.
2. **Open: with 2% loss on a full link, `system.nodes` once showed a healthy catalog member as `down`**, in one look of 81. A member has two seconds
   to describe itself. No job depends on that state, but an operator's alarm might. The check first counted this as a death, and now looks only at
   workers and coordinators, which is what is promised.
3. The check also took 21 retries for repeated work. Its two writers of the counter race, and the loser is meant to run again. It now
   records each job's target, and no later run had a retry on any other.
4. **Cured: the two planted bugs that remove Commit's fence no longer compiled.** As in the first check, nothing in the build notices that. All 23
   compile now; only the simulation's eight were run.

**Not checked:** faults that overlap, other than on a capped link and in the two staged cases; a link for each worker; TLS; five members; upgrades;
clocks; full disks; real power cuts; poison jobs; overload; racks under faults; the repair of a file that is down to one copy going first; and work that
was repeated but is not counted in `system.jobs`.

### Fault tests that were changed since 9615486
| | Is it as strict as before? |
|---|---|
| The flood | Yes. `OverloadTestCommand`, `OverloadJobSubmitter` and `AdmissionOverloadTest` are unchanged. Only the way that their clients parse a URL is new. |
| `ClusterFaultInjectionTest`, from 13 faults to 15 | Yes. There are two new kinds, it still draws one of each, and no limit moved. But the seed now draws other victims and times, and in a long run each old kind is a quarter rarer, since there are 17 kinds for 13. |
| Two members are never skewed at once | Yes. It restricts only a new kind. But nothing on real processes tries the documented case of no third clock to outvote a wrong one; `JobCommandProcessorTest` does, on the state machine. |
| The rules of `bench faults` | Stricter. A slow or lossy link excuses no failed job or read and no death, and a fallback to the naive plan is a breach. The same holds for fallbacks in `MultiProcessTestCluster`, the simulation and the coordinator's `JobFaultToleranceTest`, which allows only the one that it plants. |
| The simulation | No check, rate or limit moved. All eight of its planted bugs are caught at e748b5c, one only after finding 4. But its new probe of a link answers at once and is never wrong, and nothing makes its links full, so it tries neither a false alarm nor a copy that waits. |
| `JobCommandProcessorTest.keysOutliveTheBoundedHistory` | **No.** Its replacement built a catalog with an empty history by hand, so it would pass if eviction dropped keys too. It is back, with 510,000 jobs. One weakening stays, because the system changed: once a job has left the history, its key gives the same SQLSTATE but no longer the same message. |
| `CatalogServerTest`, on callers with the wrong secrets | **No.** It went from the catalog's client to one raw call, so it no longer showed that the client gives the reason. It now does both. |
| `RpcTransportTest` | Nearly. It runs with and without TLS. A caller with the wrong secrets now gets 08006 with the reason, not the error for a wrong password, so a caller with wrong secrets tries again until its timeout. |
| `ClusterLifecycleTest`, `TaskRecoveryTest`, `ReplicaMaintenanceTest`, `SocketEngineTest`, `MembershipServiceTest` | Yes. They gained cases or arguments, and a worker must now lack ANTLR where it had to lack Calcite. |

## The third check: second layouts, compaction and absent racks
This one too was made by a model that had written none of the code. The client has a third scenario, `layouts`. The machine's load
average was 60 to 120 on 32 cores, so times say little.

### The promises
All those of the second check were tried again. These are new:

| Promise | Check |
|---|---|
| A layout, its remainder and its omitted keys are together exactly the table; compaction changes no row | Three clients rank the rows of each barcode, in order, and the answer is computed in Python for the batches that they saw. Those must include every batch that was confirmed or seen before. Two clients insert, and two refresh, compact, split, re-lay, and drop and add layouts. One table has a hot NULL key, and one is left to the system. |
| The same holds under faults | Workers, coordinators and members are killed or paused, workers come back on old and empty disks, and all nodes are killed at once. |
| No job fails for the loss of a layout, and a refresh builds it again | The only two disks that hold some files of a layout are emptied while three clients read. No read may fail. |
| A compaction keeps three copies | Those two disks are emptied as soon as a COMPACT has returned, and the table is then read. |
| Background jobs keep the bound on bytes; nobody can create the user `system` | Their rows in `system.jobs` are judged like any job's. |
| Jobs that do not need an absent rack go on | Each rack is cut off for 45 s, which leaves four workers or only two. Joins that start 10 s into that must succeed. |
| A worker that returns gets its former places | The holders of a table that never changes must become exactly what they were. |

A run also fails unless it has read fresh and lagging layouts and one that omits a key, has seen a layout lost, and has met the
system's own builds and compactions. Seven deliberately falsified records were each caught.

### Runs
| Commit | Scenario | Faults | Statements | Answers through a fresh, lagging, omitting layout | Compactions by hand, by the system | Breaches |
|---|---|--:|--:|---|---|---|
| 2846f27e | Layouts, seed 1 | 10 | 8,078 | 87, 537, 294† | 83, 141 | finding 1, for both racks |
| 2846f27e | Faults, seed 6 | 20 | 2,332 | | | none |
| 2846f27e | Congestion | 1 | 1,291 | | | 116, all of them the check's own error: finding 2 |
| 42d311ef* | Layouts, seed 2 | 10 | 3,101 | 32, 218, 92 | 31, 49 | none |
| 530c9d0b | Congestion | 1 | 1,301 | | | 20, likewise finding 2: it had started before that was corrected |
| 530c9d0b | Layouts, seed 3 | 10 | 3,850 | 63, 292, 165 | 33, 56 | one, the check's own error: finding 4 |
| 8c8c71c5 | Congestion | 1 | 1,319 | | | none |

\* Before a rebase, with the cure for finding 1. † Counted afterwards from the record: the run itself had no such count yet, and reported that as three breaches.
One more congestion run never started, because a file of the client was missing.

### Findings
No run gave a wrong answer, lost a confirmed write, or gave a key two outcomes.

1. **Cured: a rack that returned did not get its former places, although a single worker did.** After the smaller rack had been away, 5 of 12 partitions had other
   holders. The catalog recorded who had replaced whom. But the first worker to return is also put into the copysets of the others, to
   span racks, and a copyset that merely shrank had no substitute to record. It now keeps the whole placement from before the absence (`FormerPlacement`).
   That costs up to 16 placements in the catalog's state. In the state machine alone:

   | Workers that stay, and that leave | Places that differ afterwards, before the cure | Now |
   |---|---|---|
   | 20 and 1 | 0 of 126 | 0 |
   | 4 and 2 | 10 of 36 | 0 |
   | 6 and 6 | 29 of 72, or 45 if they lose their places one by one | 0 |
   | 120 and 24 | 45 of 864, or 50 | 0 |

   Our first cure forgot the oldest placement beyond 16, and 24 workers that left one by one then moved 73 places. The two oldest are now made one.
   A copyset that has been given to a new worker in the meantime is still not restored.
2. **The check was wrong about third copies, and was changed after it had failed.** It measured until a table was last seen to lack a copy, even
   after it had emptied two disks itself. Every table had three copies at 258 s; the disks were then emptied, and the repair was seen from 268 to 272 s.
   Earlier runs passed only because no look fell into that repair. Looks after the fault are now left to the check of recovery, and no limit
   moved. In all three records, judged so, third copies took at most 3.1 s for outside rows, and a median of 59 s and at most 67 s for computed ones.
3. **The check did not judge a last reading that failed**, so the loss of the whole ledger or counter would have passed. It does now.
4. **The check missed a loss that it had caused, and was changed after it had failed.** It looked for a layout with `min_copies` 0. In one run the two workers were back
   before they had been declared dead, so the layouts went straight to being empty. An emptied layout now counts too.

These were read and not run. A member whose term is restored from its log cannot vote twice in a term, since it votes only after it has been fenced into a later
epoch than any it took part in. No flaw was found in the pins of layouts or in compaction's rule for replicas. A cut link may now take 8 s to
notice, and not the documented 6, if a probe succeeded just before the cut.

**Not checked:** a rack that holds members or coordinators; the budget and the timing of automatic layouts; that a build never delays an INSERT; connections
that have been idle for half an hour; and what the second check left out, apart from racks under faults.

### Fault tests that were changed since 50208543
| | Is it as strict as before? |
|---|---|
| NO_GARBAGE counts second layouts (aa5f4714) | **Nearly.** Two replicas of a layout are live data. But it read the live size after the disks, so a layout that was published in between could hide garbage. It now takes the smaller of the sizes before and after. |
| The rolling upgrade sends ADD LAYOUT (cd2bdad3, 640a5dec) | **No.** The coordinator refuses that statement by itself, so no test reached the leader's check that keeps newer commands out of the log. `UnknownClusterVersionTest` now does, with three members in one process. Real processes under load still do not. |
| The simulation with layouts (b6177874) | Yes for all that it checked before, though each seed now draws other events. Its new statements could report a missing table or layout on a table that nobody drops. That is now excused only on the one that is dropped. |
| `bench faults` with layouts (0cf6acfb) | Yes. It gains a client and two assertions. Its one new excuse covers only 42P01, and only for the statement that races a DROP. |
| `SqlStatementExecutionTest` (48ce164d) | Yes. It ignores the same command as before the renaming. |
| `PoisonJobsTest` (3620b460) | Yes. Its fake death could not be told from a broken connection, and now also misses a ping. No assertion moved. Nothing tests a death that is confirmed by a new incarnation. |

## The fourth check: changes of rows, transactions, files and stored joins
This one too was made by a model that had written none of the code. The client has a fourth scenario, `changes`. The machine's load
average was 60 to 90 on 32 cores, so times say little, and the runs are short.

### The promises
Every write is a numbered batch, and every answer must be exactly what Python computes for the batches that it shows. Those must include
every batch that was confirmed or seen before, and none that failed or was rolled back.

| Promise | Check |
|---|---|
| A transaction is published whole or not at all | Two clients move money between two tables by UPDATE, and insert a receipt into a third. A fifth roll back. One query reads all three tables, and each balance must match the receipts. |
| No update is lost; a deletion vector is as durable as any file | Two clients MERGE into one table. Each statement adds to a counter, deletes a row and inserts one. |
| A swap by renames leaves no gap | One client replaces a table as dbt does. No reader may be told that it is missing. |
| A key has one outcome, also for a whole transaction | Every write is sent again under its key until its outcome is known, and a fifth once more after that. |
| COPY TO and `read_parquet` give each row once | Each batch is exported to a folder, and loaded from there into a subpartitioned table. |
| Changes of columns and subpartitions change no other row | Columns of three of those tables are added, renamed and dropped, the tables are compacted, and a subpartition is replaced by itself. |
| A stale stored join is never read | Either table gets a batch, and the join is read before and after its refresh. |
| Nothing is left half done | No write or read of these may end in any error but 40001 or 58030. |

A worker, a coordinator and a member are each killed, paused and emptied, a worker comes back on an old disk, all nodes are killed at once, and
last two disks are emptied. A run also fails unless each kind of write has succeeded, one was sent again after an unknown outcome, and the stored
join was read. Twelve deliberately falsified records, such as half a transfer, a stale join and a deleted row that came back, were each caught.

### Runs
| Commit | Scenario | Faults | Statements, or transactions | Answers compared | Changes sent again after an unknown outcome | Breaches |
|---|---|--:|--:|--:|--:|---|
| fdbec1d7 | Faults, seed 7 | 20 | 3,359 | 1,095 | | none |
| fdbec1d7 | Changes, seed 1 | 12 | 822 | 267 | 37 | none |
| 4e8c25d9 | Changes, seed 2 | 12 | 1,470 | 560 | 37 | none |
| **79e2f867** | Changes, seed 3 | 12 | 2,233 | 948 | 27 | none |

### Findings
No run gave a wrong answer, lost a confirmed write, showed half a transaction, or gave a key two outcomes.

1. **Open, and documented: two clients that update one table in transactions often fail with 40001,** even if they update different rows. In the first
   run 32 transfers were committed, and 21 lost a conflict, to each other or to a change of columns. PostgreSQL would have made them wait.
2. **Open: whether the simulation catches a member that trusts its disk is a matter of luck.** At fdbec1d7 its 100 seeds missed that planted bug. At 4e8c25d9, where
   a third of the seeds draw other events, seeds 37 and 43 catch it. Only [two or three seeds in a hundred](simulation.md) ever did, so any new workload may lose it again.
   A fault that is aimed at it would cure that. The other nine planted bugs of the simulation were run only at fdbec1d7, and were caught.

**Not checked:** Iceberg, S3 and CSV files; a reader of a folder while it is written, and OVERWRITE; views, schemas, temporary tables and savepoints; TRUNCATE
and a plain DELETE; the values of an added column; growing ranges; rights on any of these; cut or full links in this scenario; and the scenarios `congestion` and
`layouts`, which were not run again.

### Fault tests that were changed since 4a22d839
| | Is it as strict as before? |
|---|---|
| `ConcurrentWritesTest` and `JobFaultToleranceTest` (ef1ccb72) | **No.** Both failed once a message of several statements had become one transaction. The system now runs such a message again after a conflict. But their client was also changed back to sending one statement at a time, so neither reached the path on which it had failed. Both now run both ways, and pass. As one message there is one more job, the COMMIT. |
| The fuzzer's check of exact statistics (087d66b7) | **Nearly.** It excused any statistics that the system itself marked as estimated. Now only those of a table whose rows the fuzzer has changed. |
| The fuzzer's mix of statements | No check moved. But it draws from 30 cases for 20, so the old kinds other than splits are a third rarer. |
| The lost deletion vector (e01d2b3e) | Yes. The test was wrong, since a third replica could arrive after it had deleted the others. It now deletes until a read fails, and allows only the right answer before that. |
| The rolling upgrade sends a statement of version 4 (e4192224) | Yes. But it tries one of that version's many statements, and the coordinator refuses it by itself, as before. |
| The simulation | No check, rate or limit moved, though each seed now draws other events. It gains three workloads, and checks of deletion vectors and stored joins. Its planted bugs are finding 2. |
| `bench faults` | Yes. It gains eight clients and no excuse. A transaction that it rolls back is not recorded, so only its rows can give it away. |
| The two planted bugs in Begin | Yes. They remove the same check from the new code. |
| `JdbcDriverTest.cancelsFromAnotherConnection` (38adccb6) | **Nearly.** It now repeats its cancellation every second, since one may arrive before its statement. So it would have passed if the first were always lost. It has since been changed to cancel once, after the statement has started. |
