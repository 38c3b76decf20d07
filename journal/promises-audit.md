# The audit of the promises of 9b87dbd5

This was `docs/promises.md` until that became a plain list of the promises, which is now part of [the guarantees](../docs/guarantees.md). All below is unchanged, so it also keeps the wording of P1 to P90 and the source of each.

This list is frozen: check later work against it, and not against later documents. A promise that is reworded or withdrawn is not thereby kept.

*Brief* is the customer's brief, and *card* the customer's rule: "Killing, pausing, cutting off or restarting a node may cost time, but never a right
answer. A node that comes back with an old or empty disk catches up before it votes or answers. Never lose data that was confirmed as saved, or data that
can't be replaced. Other data may be recomputed, so carry on without it instead of waiting." DESIGN and INTERFACE are the starting design and the public interface that were agreed with the customer, and other names are
pages of `docs/`. A mark such as **W4** says that the documents promise [less than the brief, or than they did](#where-the-documents-promise-less).
The last column is the result, at that commit, of [`promise-check`](../scripts/promise-check/README.md). "Not covered" says nothing about whether the promise is kept.

It is from 16 runs (seeds 1 to 16), with 412 faults, 92,902 requests, 19,645 confirmed writes and 39,235 answers that were compared, and from scripts that followed up what those showed.
Names in the last column are those of [bugs in the journal](../journal/bugs/README.md). There are also bugs which this check does not reach, so "Held" means only that it found none.
Those other scripts break at least these promises, whatever the last column says:

| Scripts | Promises | Scripts | Promises |
|---|---|---|---|
| `raft-*` | P12, P17, P48, P53, P54 | `external-*` | P15, P40, P44, P77 to P82 |
| `replica-*` | P12, P13, P45, P51, P52, P59 | `sql-*` | P7, P8, P10 |
| `outcome-*` | P14, P16, P19, P21 to P24, P67, P70, P72, P75 | `access-*` | P84 to P88 |
| `command-*` | P19, P83 | `limits-*` | P40, P43, P44, P90 |
| `job-*` | P2, P43, P45, P46, P49, P50 | | |

## Answers
| | Promise | Source | Check |
|---|---|---|---|
| P1 | A job's output equals, as a multiset, what one machine computes from the same snapshot, whichever plan ran and whichever machines crashed. | brief; guarantees 1 | Held, for about 40 shapes of query over integers and text |
| P2 | Where a job asks for an order, its rows come in that order. A table made from a query with a top-level ORDER BY keeps it. | brief; INTERFACE; sql | Held for ORDER BY. The order of a stored table is not covered. |
| P3 | A job reads one snapshot of all its inputs together. A running query or an open cursor keeps its rows and columns whatever changes meanwhile. | guarantees 1; changing-rows; changing-tables | Held |
| P4 | The snapshot has every job that was done before the job began, through whichever coordinator. What one reader has seen, no later reader misses. | guarantees 1; DESIGN (linearizable reads) | Held |
| P5 | Killing, pausing, cutting off or restarting any node may cost time, never a right answer. So may lost, late, repeated or reordered messages, links that fail one way, full disks and wrong clocks. **W1** | card; guarantees | **Broken**: `outcome-lost-transaction-answers`. Every answer from a table was right. |
| P6 | A missing or damaged file or block is an error or is read elsewhere. It is never an empty partition or other rows. | guarantees 1 | Held for files. Blocks are not covered. |
| P7 | A query means what it means in PostgreSQL with the C collation, and what is not supported is refused with a clear error. **W2** | sql; INTERFACE | Not covered |
| P8 | Overflow and division by zero are errors. A DECIMAL is never cut. Sums of DOUBLEs have the same bits under every plan. NaN equals NaN, and -0.0 equals 0.0. | INTERFACE; sql; types | Not covered |
| P9 | A SELECT sends rows only after all its stages have succeeded, and ends in an error if delivery breaks. A cursor and the pages of the job API give each row once. | INTERFACE; clients; console | Held |
| P10 | NOT NULL and VARCHAR(n) are checked for every row written. COPY reads and writes values as PostgreSQL does. | sql; INTERFACE | Not covered |

## Durability and atomicity
| | Promise | Source | Check |
|---|---|---|---|
| P11 | A job is reported done only after its whole output is synced on two machines. Two workers of one machine count as one, and with fewer than two machines writes wait or are refused. **W3** | brief; guarantees 2 | Held, by losing a disk right after a blackout. Syncing was seen with strace for one DELETE only. |
| P12 | Data that was confirmed as saved is never lost: not by any crash, not by a power cut of all nodes, and not by the loss of any one machine's disks. **W3** | card; guarantees | Held for tables, with kills and not power cuts. **Broken**: `external-export-not-synced`. That is about exported files. |
| P13 | A table whose `min_copies` is 3 survives the loss of any two machines' disks. | guarantees | Held |
| P14 | A job's output is published in one step. Nobody ever sees a part of it, or a row of it twice. **W4** | brief; guarantees 2 | Held |
| P15 | An attempt that was replaced, cancelled or taken over never publishes. **W4** | guarantees 2 | Held for tables |
| P16 | Writers of one table do not lose each other's rows. That includes a change of layout, a split, and a CREATE OR REPLACE that reads its own target. | guarantees 2 | Held |
| P17 | A file is deleted only when the log says that no table, pinned snapshot or live attempt has it, or that its other copies are enough. Age never decides. | guarantees | Held, as far as reads can tell |
| P18 | A job is published at two copies, in different racks where it can be. The third follows, at the latest after `--copy-deadline`, and never waits for rows that cannot be computed again. **W5** | guarantees; DESIGN | In part: third copies always arrived. Racks and the deadline are not covered. |

## What a client is told
| | Promise | Source | Check |
|---|---|---|---|
| P19 | Success means published. | guarantees | Held |
| P20 | 53000 means refused: nothing was published, and the job may be sent again under the same key. | guarantees; INTERFACE | Held |
| P21 | Only 08xxx, 57P0x, 40003 and a broken connection leave the outcome unknown. Any other error means that nothing was published, or ever will be. **W4** | guarantees; INTERFACE | **Broken**: `outcome-repeated-copy-told-failed`, `outcome-repeated-job-told-table-missing`, `outcome-committed-key-told-failed`, `outcome-wrong-clock-forgets-key`, `outcome-api-cancel-after-publishing` |
| P22 | A job that is sent again under its key within 24 hours, through any coordinator, waits for or returns its first outcome. A key has one outcome. **W4** | INTERFACE; guarantees | **Broken**: `outcome-repeated-copy-told-failed`, `outcome-repeated-job-told-table-missing`, `outcome-committed-key-told-failed`, `external-cancelled-export-unknown-for-good` |
| P23 | A keyed job never runs twice, and a write that is sent once is applied at most once. | INTERFACE; console | Held |
| P24 | A key belongs to its user, and stands for its text, parameters and COPY bytes. With any others it is 22023 and nothing runs; with the same it is never 22023. **W6** | guarantees | Held for the text. Other parameters, rows and users are not covered. |
| P25 | A keyed job survives a lost connection. When a coordinator dies, another finishes its writes. **W7** | INTERFACE; guarantees | **Broken**: `outcome-rolled-back-transaction-uses-key`. Held for single statements. |
| P26 | Errors carry PostgreSQL's SQLSTATE. A valid statement is never told that it is at fault, for instance that an existing table is missing. | INTERFACE; sql | **Broken**: `outcome-committed-key-told-failed`, `outcome-lost-transaction-answers` |
| P27 | `system.jobs` has one row for each job, complete by the time its statement returns, and its state agrees with what the client was told. **W8** | INTERFACE | Held for keyed writes, but for the errors of P21 |
| P28 | The job API gives the same answers and outcomes as SQL. After `unknown` or a lost handle, the same key never runs the job twice. A job goes on whether or not it is polled. | console | **Broken**: `outcome-api-cancel-after-publishing`. Otherwise held. |

## Layouts
| | Promise | Source | Check |
|---|---|---|---|
| P29 | An exchange or a sort is skipped only on a layout whose version was verified when execution started. On any mismatch the job is planned again. | brief; guarantees 3 | Held, by the answers while layouts changed |
| P30 | The optimizer reuses the partitioning and order that data has: tables with fitting layouts are joined, grouped and ranked with no exchange and no sort. A job's output keeps the layout that its plan delivered. | brief; README | Not covered |
| P31 | A recorded layout is true: writers check routing and order row by row, and SET and SPLIT PARTITION make a new version with the same rows. | DESIGN; INTERFACE | Held, by the answers |
| P32 | A second layout, its remainder and its omitted keys are together exactly the table of that snapshot, also after DELETE, UPDATE, MERGE and changes of columns. | guarantees | Held |
| P33 | A stored join is read only while both tables are exactly as it found them. | sql | Held |
| P34 | No job waits for a second layout, or fails for the loss of one. Data that can be recomputed is not waited for. | card; guarantees | In part: no job failed for a lost layout. Waiting is not covered. |
| P35 | Compaction keeps a table's rows, layout and order, shuffles nothing, and makes no job wait or plan again. Old files are given up only when the new ones have as many copies. | sql | Held for rows and order |
| P36 | Automatic layouts stay within `--layout-budget`, and with 0 none is built. Background jobs never make a user's job wait for admission. Small files are merged without being asked. | layouts; INTERFACE | Not covered |
| P37 | Iceberg's claims of buckets and order are checked row by row before an answer relies on them. | iceberg | Not covered |

## Bytes, planning and overload
| | Promise | Source | Check |
|---|---|---|---|
| P38 | `shuffled_bytes` never exceeds what the naive always-repartition plan moves for the same job. `naive_bytes` is that figure, or a proven lower bound on it. **W9** | brief; guarantees 4 | Held for every job, and against real runs of `naive` |
| P39 | A broadcast is decided by measured sizes, so a bad estimate neither breaks that bound nor exhausts a worker. | brief; DESIGN | Not covered |
| P40 | Planning takes under 3 seconds for every job, also with 25 operators and while 9,000 jobs arrive in an hour. **W10** | brief; DESIGN | In part: small jobs were planned in time unless a fault held them up |
| P41 | Under overload jobs queue or are refused with 53000, a reason and a time to try again. None runs on a guessed layout, and a refused job is in `system.jobs` by then. | brief; guarantees 5 | Held for refusals and their hint |
| P42 | Users get equal shares of the cluster, through whichever coordinators they come. Each queue is bounded. | guarantees 5 | Not covered |
| P43 | One statement does not take a node down. Beyond a limit of size the job fails with 54000, and no other job does. No node ends by itself. **W11** | guarantees; DESIGN | In part: no node ended by itself. Hostile statements are not covered. |
| P44 | A cancel, CANCEL JOB or `statement_timeout` stops a job's work and frees its place within about a second, also during planning. A cancelled job can no longer publish. **W4** | guarantees; security; sql | **Broken**: `external-cancelled-export-unknown-for-good`. No cancelled write of a table appeared. The time is not covered. |
| P45 | A full disk moves the work or fails the job. A member that cannot write leaves the group and comes back by itself. | guarantees | **Broken**: `external-full-disk-spoils-export`. Held for tables and members. |
| P46 | A slow or lossy link delays jobs and fails none. Only missing heartbeats get a worker declared dead. **W12** | guarantees; DESIGN | Held, with one run of only these faults |
| P47 | 9,000 jobs an hour are published on 600 workers with no growing backlog, by a design that holds on 1,000 machines. **W12** | brief; DESIGN | Not covered |

## Recovery
| | Promise | Source | Check |
|---|---|---|---|
| P48 | Every request ends. Once faults have healed, jobs succeed again with no operator's help, and no job stays queued or running for ever. | card; guarantees | Held |
| P49 | A node that is silent for 6 seconds is declared dead. A wrong declaration costs only time, and a node that restarts, wakes or is reconnected joins again by itself. | guarantees | **Broken**: `outcome-rolled-back-transaction-uses-key`. Every node joined again. |
| P50 | A lost worker's tasks run again on other holders, and lost exchange data is recomputed and not waited for. Jobs that do not need an absent worker go on. **W1** | card; guarantees; DESIGN | Held for tasks. A result that is being fetched is not recomputed: see `job-result-not-recomputed`. |
| P51 | A file that is down to one copy is copied at once, and other copies are rebuilt after 20 seconds, or up to five minutes for much data, so `min_copies` returns to 3. That covers deletion vectors and pinned snapshots. | guarantees; DESIGN | Held |
| P52 | A worker that comes back with an old or empty disk serves nothing until the catalog has its list of files. A damaged copy is replaced. | card; guarantees | Held, by the answers |
| P53 | A catalog member that comes back with an old or empty disk catches up before it votes or answers. **W13** | card; guarantees; catalog | Held, by the answers |
| P54 | The catalog goes on with a minority of its members down. After a power cut it recovers by itself with one old or empty disk. **W13** | guarantees; catalog | Held |
| P55 | Empty disks alone never start a new cluster, and no worker deletes anything on the word of a catalog of another origin. **W13** | INTERFACE; catalog | Not covered |
| P56 | Without a majority, jobs wait, and after about a minute are told that their outcome is unknown. | guarantees | Held: 40003 was seen |
| P57 | A job that nodes keep dying under is isolated and then failed with 58000. It is never passed on for ever. **W11** | guarantees | Not covered |
| P58 | No single clock decides anything. A key expires only when a majority says that 24 hours have passed. | catalog | **Broken**: `outcome-wrong-clock-forgets-key`. No key was forgotten by the catalog. |
| P59 | A backup restores the catalog as it was, and workers keep newer files until `catalog resume`. `drain` returns only when the worker may be stopped. | catalog | Not covered |
| P60 | A release opens what any earlier one stored, and a kill during the migration loses nothing. | upgrades | With `--upgrade-from` |

## Changes of rows and tables
| | Promise | Source | Check |
|---|---|---|---|
| P61 | DELETE, UPDATE, MERGE and TRUNCATE mean what they mean in PostgreSQL 15, on every layout, also when they change a key. They report the right number of rows. | changing-rows | Held |
| P62 | A change is published only if the table's rows are those that it read, and is otherwise run again. No update is lost. **W1** | guarantees; changing-rows | Held |
| P63 | A deletion vector is as durable as a data file, and no file is read without its vector. A deleted row never comes back. | guarantees | Held |
| P64 | ADD, DROP and RENAME COLUMN change no other value. Older rows have the added column's DEFAULT, and a name that is dropped and added again has none of its old values. | changing-tables | Held |
| P65 | Skipping subpartitions never changes an answer. REPLACE and DROP SUBPARTITION are one atomic step, and touch only that value. | changing-tables | Held |
| P66 | Growing ranges are split with no change to the rows, and an INSERT that races a split starts again. | changing-tables | Held |

## Transactions, views and temporary tables
| | Promise | Source | Check |
|---|---|---|---|
| P67 | What a transaction writes is seen by nobody else until COMMIT publishes all of it in one step: tables, views, schemas, renames, comments, owners and grants. **W14** | schemas-and-transactions | Held for rows, renames, views and grants |
| P68 | A transaction's statements see its own writes, and otherwise what was published when each began. **W14** | schemas-and-transactions | **Broken**: `outcome-lost-transaction-answers`. Held for reads of tables. |
| P69 | A transaction that is rolled back, has had an error, or has lost its client or its coordinator before COMMIT leaves nothing. A ROLLBACK that cannot undo something is an error. **W14** | schemas-and-transactions; INTERFACE | Held |
| P70 | A transaction fails with 40001 only for the conflicts that are listed, or because its coordinator was declared dead. Compaction and automatic layouts never cause one. | schemas-and-transactions | Held on the tables that only compaction shared |
| P71 | COMMIT checks that the transaction's files are still on two live machines. | schemas-and-transactions | In part: open transactions survived lost disks |
| P72 | Several statements in one simple-query message are one transaction. If they only write, they are run again after a conflict. **W14** | schemas-and-transactions | Held |
| P73 | A keyed transaction whose outcome is unknown can be sent again whole. If it was committed, its writes are acknowledged without running and COMMIT returns the first outcome. **W6** | schemas-and-transactions | **Broken**: `outcome-committed-key-told-failed`, `outcome-rolled-back-transaction-uses-key`, `outcome-wrong-clock-forgets-key` |
| P74 | A swap by renames in a transaction leaves no gap: every reader gets the whole old table or the whole new one. | schemas-and-transactions; journal/transactions | Held |
| P75 | A view gives its query's answer, is read with its owner's rights, follows renames, and stands in the way of a DROP without CASCADE. | schemas-and-transactions | In part: answers held. Owners' rights and DROP are not covered. |
| P76 | Only its session sees a temporary table, and it is dropped with the session. A name that meant a temporary table never comes to mean a published one. | schemas-and-transactions | Held, but for the dropping, which is not covered |

## External files and Iceberg
| | Promise | Source | Check |
|---|---|---|---|
| P77 | `read_parquet` and `read_csv` give each row of the pinned files once. A file that is missing, changed or damaged fails the job, which publishes nothing. | external-files | Held for Parquet. A file that goes during the listing gives 58030 and not 58P01. |
| P78 | COPY to a URL shows nothing until all tasks have succeeded, and a task that runs twice gives its rows once. Stowage never reads a folder that is half written; `_SUCCESS` means that it is whole. **W4** | external-files | Held |
| P79 | A URL with the format's ending is replaced in one step. OVERWRITE replaces the files of an earlier COPY and never any others. Output that was confirmed stays until a later COPY replaces it. **W4** | external-files; card | **Broken**: `external-export-not-synced`, `external-full-disk-spoils-export`. Readers saw only whole versions. |
| P80 | If the coordinator dies during a COPY to a URL, another finishes it. An error other than 40003 means that no file appeared. **W4** | external-files; guarantees | **Broken**: `external-cancelled-export-unknown-for-good`, `external-full-disk-spoils-export` |
| P81 | A write to Iceberg commits one snapshot or nothing, and appends its rows once however often it is tried, taken over or sent again. **W4** | iceberg | Not covered |
| P82 | An Iceberg table is read as Spark reads it: one snapshot, with its deletes and its renamed, dropped, added and widened columns. | iceberg | Not covered |
| P83 | `import` is atomic and keeps every value; `export` writes standard Parquet. `run` ends as if its jobs had run in the order given, and with `--night` applies no append twice. | INTERFACE; commands | Not covered |

## Rights and security
| | Promise | Source | Check |
|---|---|---|---|
| P84 | Nobody reads, writes, alters or drops what they neither own nor have been granted, by any route. The error is 42501. | sql | In part: SELECT on one table held |
| P85 | GRANT, REVOKE and changes of users hold on every coordinator when they return. After a REVOKE a running job cannot write, and a dropped user's sessions can run nothing. | sql | Held for GRANT and REVOKE of SELECT |
| P86 | System tables, `pg_catalog`, plans, advice and the console show a user only the jobs, tables and values that the user may see. **W15** | sql; clients; explain; console | Not covered |
| P87 | No statement reaches a file that is not under a location on which its user has the right, also not by `..`, a glob or a link. **W15** | external-files | Not covered |
| P88 | Passwords and the options of locations appear in no system table, plan, log or error. | sql; external-files | Not covered |
| P89 | A process without the cluster's secrets learns nothing and can do nothing, whether it connects to a node or listens in its place. Beyond loopback, all traffic and every login use TLS. **W15** | guarantees; security | Not covered |
| P90 | The limits for each user, and on sessions, messages and the job API, hold, and one client cannot exhaust a coordinator. **W11** | sql; security; console | Not covered |

## Where the documents promise less
The stronger promise is the one to keep.

- **W1.** The card says that a fault may cost *time*. guarantees.md adds "and may fail a job": after 15 s without a needed worker, after 64 lost races, and for every query and COPY FROM of a dead coordinator. The brief allows "reported failed or retried", so a clean failure is within it; a failure that no fault explains is not.
- **W2.** INTERFACE.md promises PostgreSQL's meaning. sql.md, types.md and clients.md list differences that give *another answer without an error*: the order of a subquery under `string_agg`, intervals that do not keep days apart, unpadded CHAR(n), and an ungrouped column in a query of the catalogs.
- **W3.** The brief says "durably stored on at least two machines" when the job is reported done. guarantees.md does not promise "that a confirmed replica still exists at the commit", so a job can be done with one copy.
- **W4.** The brief says "published atomically. Otherwise it is reported failed or retried. Partial output is never visible." Commit 2e2cdc19 added "Writes outside the cluster" to guarantees.md: a COPY to a URL or an Iceberg write may *end* with 40003 for good, `system.jobs` then says failed although the output may exist, its key settles nothing, and "a coordinator that was only paused may still publish later". A folder's files appear one by one. Before that commit the same page promised, with no exception, that a key resolves an unknown outcome and that a cancelled or replaced attempt never publishes. The journal also admits a 42501 after the files and `_SUCCESS` exist.
- **W5.** The first guarantees.md (7068fefe) had the third copy "usually moments later". Commit 86cce95d lets it wait an hour, and that hour starts again if all coordinators restart. DESIGN.md agrees to the hour, but not to its starting again.
- **W6.** guarantees.md says that a key stands for the bytes of its COPY. In a keyed transaction "the rows of a COPY in it are not compared", so other rows under a used key are acknowledged and dropped. A repeat is also recognized "only from the point where the key is set".
- **W7.** INTERFACE.md says that a keyed job survives a lost connection. Commit 27b00c7a excepted statements that are too large for the catalog to keep; COPY FROM, queries and transactions are excepted too, and a query's result is not kept. Their keys then keep the failure.
- **W8.** In a transaction, `done` in `system.jobs` means only that the output is on two machines. It stays `done` after a rollback, though the brief's "done" includes "published".
- **W9.** The brief bounds "bytes shuffled". The documents leave out output copies, repeated work, results, repair, a relay's second leg and the building of second layouts. Commit 9a94a531 made the naive plan take over the transformations that `aware` chooses, which the journal says "can raise the naive bound"; DESIGN.md had only pushdown, pruning and join order.
- **W10.** The brief and DESIGN.md say under 3 s for every job. guarantees.md does not mention planning time at all. sql.md refuses plans that are too large with 54001, and the journal says that listing very many external files breaks the bound.
- **W11.** DESIGN.md says "One job cannot take the cluster down". The journal's open problems admit that a statement which kills a coordinator before it is recorded can kill the next, and that many large statements, or clients that stop reading, could fill a coordinator.
- **W12.** DESIGN.md says that congestion never fails a job or repeats work, and that the design holds on 1,000 machines. The journal says that healthy workers are declared dead under overload, and that the run on 1,000 machines failed 41 of 54 jobs for reasons that were not recorded.
- **W13.** The card says never to lose confirmed data, and that a node with an old or empty disk catches up first. The documents except two bad disks of three members, and a single member's old disk, which "may lose confirmed writes without notice", and a cluster that loses nearly everything on its first day. With three members, one that restarts cannot rejoin while another is down, so the catalog then stops although a majority is running.
- **W14.** Transactions are READ COMMITTED "whichever level was asked for", and READ ONLY has no effect: both are accepted and not honoured. A message with a job key, and statements of the extended protocol outside BEGIN, are not one transaction as they are in PostgreSQL. `stowage run` publishes each statement by itself even between BEGIN and COMMIT.
- **W15.** The documents admit that a view "hides no rows from a determined reader", that a folder can be swapped for a link between the check and the opening, and that a loopback session without TLS can be taken over.
