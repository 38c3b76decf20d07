# The journal

Each entry records one design decision: the problem, the options with their numbers, the choice, and the wrong guesses. This page lists
the entries by subject, and then [the open problems](#open-problems). [ARCHITECTURE.md](../ARCHITECTURE.md#terms) defines the system's
terms. The entries also use these:

| Term | Meaning |
|---|---|
| the night | The main benchmark: [a freight company's nightly batch jobs](freight-workload.md). Scale 1 has 20 million rows, and a *round* runs each of its 40 job templates. |
| aware, blind, naive | The three planners: the optimizer; the same optimizer, not told the stored layouts; and the plan that always repartitions |
| copy, holder | A replica of a file, and a worker that has one |
| member | One of the catalog's Raft servers |
| flood | A test in which jobs arrive ten times as fast as the cluster can run them |
| reasoned | Decided by argument, without a measurement |
| planted bug | A bug that is put in on purpose, to show that a test can fail |
| C1, C2 | The JVM's quick compiler, and its optimizing compiler |

## Decisions

### SQL
- [The SQL front end](sql-front-end.md). Queries are parsed by a small ANTLR grammar, and analyzed and decorrelated on our own plan by one general algorithm.
- [The first front end](calcite.md). Calcite parsed and decorrelated queries without being told their types, and was removed after it had to be overruled in eight places.
- [Normalizing plans](normalizing.md). Pushdown and pruning run once, in a fixed order, and never evaluate a condition that can fail on rows it would not have seen.
- [Exact sums](exact-sum.md). SUM of DOUBLE is computed exactly and rounded once, so every plan gives the same bits.
- [More types](more-types.md). The binder writes the session's time zone into expressions, and an aggregate of several arguments gets them packed into one.

### Optimizer
- [Physical properties](properties.md). An operator requires one concrete routing and order, and a plan claims only the properties that were asked of it.
- [The search](search.md). Our own top-down memo keeps one plan for each group and requirement, within a budget that counts work and never reads a clock.
- [Partitioning an output for its readers](output-keys.md). An exchange that a write needs anyway routes by the keys that readers of such tables have wanted.
- [Choosing between logical plans](transformation-rules.md). Rules propose equivalent plans as groups of their own, and the naive plan is that of the plan chosen.
- [Second layouts in the search](second-layout-search.md). Each layout is a memo group of its own, and one that lags is united with the rows it lacks, which alone move.
- [The plan checker](plan-checker.md). A second derivation of properties, which shares no reasoning with the search, must accept every plan.
- [The byte bound](byte-bound.md). Stages are measured before their rows move, and a stage starts only if the job is proven to stay within the naive plan's bytes.
- [Partial aggregates](partial-aggregate.md). A partial aggregate sends states only while they are provably smaller than the rows that they replace.
- [Run-time filters](run-time-filters.md). A join filters one input by a bitmap of the other's keys within a task, and only exact key ranges cross an exchange.
- [Reading real plans](plans.md). Estimates and costs were corrected by comparing them with the measured rows and times of 62 queries.
- [Iceberg's buckets and order](iceberg-buckets.md). Each bucket is an interval of a hash function, and every claim that a plan relies on is checked to the file's last row.

### Execution
- [Vectors](vector-forms.md). There are four physical forms of vector, with precompiled kernels that never see a NULL.
- [Operators and memory](operators-and-memory.md). Operators pull batches, and spill when a reservation would exceed twice the memory that it leaves free.
- [Bounded memory](bounded-memory.md). Batches, expressions and rows are limited in bytes, so that no statement can exhaust a worker.
- [The hash table](hash-table.md). Keys of any types are packed into a few words, so one table serves all joins and aggregates without generated code.
- [Sorting](sort.md). Only the bits that vary in the keys are packed and radix-sorted, and merging uses the same sort.
- [Windows](window.md). One paged implementation serves partitions of any size, at a constant cost for each row of a sliding frame.
- [Operator speed](operator-speed.md). Aggregates reuse their tables and use buckets for nearly distinct keys, because allocation cost more than joins and sorts.
- [Workers' processor time](worker-cpu.md). Small workers promote objects at once and encode blocks more tightly, which saved about a quarter of their time.
- [Warming up the JVM](warm-up.md). Builds are trained into an ahead-of-time cache, and only large workers and coordinators use the optimizing compiler.
- [Idle cores](idle-cores.md). A task that has far more rows than its neighbours sorts, gathers and writes on the cores that they have left.
- [Looking for the next large cost](flat-profile.md). Profiles of every process found no single large cost, and a longer training saved about a tenth of the workers' time.

### Network
- [Exchanges](exchange.md). A task's output stays unpartitioned on its worker until the next stage pulls it.
- [Flow control](flow-control.md). Each worker has a delay-based window for each direction, and downloads a task's input before the task takes a core.
- [Congestion or failure](congestion.md). A silent worker is abandoned only if its machine accepts no connections or the membership service has declared it dead.
- [Relays](relays.md). Among hundreds of workers, small exchanges pass through a stage of relay tasks instead of making a call for each pair.
- [The block codec](block-codec.md). Numbers are bit-packed, and text is dictionary-encoded or compressed with LZ4.
- [RPC](transport.md). Nodes call each other through a small protocol of our own on Netty, which needs less processor time than gRPC.
- [Measuring the network](measuring-the-network.md). Each worker gets a capped link in its own network namespace, and our byte counts are checked against the kernel's.

### Storage
- [Changing columns](field-ids.md). Positions are renumbered by the catalog, and only the file reader knows ids, which are never reused.
- [Subpartitions](subpartitions.md). A value is an attribute of a file and not of the routing, so the optimizer needs no new property.
- [Growing ranges](growing-ranges.md). An oversized slice is cut at quantiles, the older slices stay on their workers, and tables with the same bounds follow.
- [The file format](file-format.md). Tables are standard Parquet, written and read by our own code, with a checksummed index that other readers skip.
- [The cost of scans](scan-cost.md). Scans reuse their arrays, and do not cache decoded pages.
- [Compaction](compaction.md). One holder merges at least four runs, so that each at least doubles, and the table keeps its versions.
- [Deletion vectors](deletion-vectors.md). A change rewrites no file. Deleted rows are listed in a small file beside each run, and the changes of one table are serial.
- [Replicating outputs](copies.md). A stage's small files are sent and synced together, and replicated tables spread from worker to worker.
- [Third replicas](third-copies.md). A job is published at two replicas, and the third waits for spare network capacity for up to an hour.
- [Import and export](transfers.md). Rows travel as bytes or column blocks that workers parse and format, so the coordinator touches no values.
- [Reading external files](external-files.md). Files are a table that exists for one attempt, pinned by version, and a cut in CSV is proven by the range before it.
- [Locations and external output](external-output.md). Tasks leave their files unpublished, and the coordinator publishes one run of each between two markers.
- [Iceberg's catalogs and commits](iceberg-catalogs.md). A catalog belongs to a location, and a commit names its job so that it happens once.

### Catalog
- [Publishing](publish.md). One log entry switches a table and ends its job, and every command can safely be sent twice.
- [Storing second layouts](storing-second-layouts.md). A layout records which of its table's files it does not cover, so INSERTs never wait for it, and it is emptied when it cannot be kept true.
- [Job keys](job-keys.md). A key stands for a digest of its statement and data, and expires only when a majority of clocks agree.
- [Job history](job-history.md). Two days of jobs are kept as compressed, immutable blocks in the catalog's heap.
- [Rejoining](rejoin.md). A restarted member invalidates its past with a higher term and catches up before it votes, because its disk may be old.
- [Faults on real members](catalog-faults.md). Members run as processes under pauses, kills and damaged files, because the models have no Ratis in them.
- [Write errors](write-errors.md). After a failed write, a member restarts Raft and rejoins as if its process had restarted.
- [Schemas](schemas.md). The catalog's records are bound to protobuf messages by reflection, so no Java name is stored or sent.
- [Cluster versions](versions.md). A version in the log, which the operator raises, keeps newer commands out until every node is upgraded.
- [Transactions](transactions.md). Private copies of tables' metadata, swapped in by one command, with no locks. What a job key means in a transaction.
- [Names and views](names-and-views.md). A name stays one string, a statement is parsed again under a search path, and a view is its text with what its names meant.

### Running jobs
- [Admission](admission.md). Two jobs run for each worker core, users take turns, and refusals share log entries so that a flood stays cheap.
- [Retries](job-retry.md). Each way in which an attempt can end has its own retry policy, and older jobs win races for a table.
- [Background jobs](background-jobs.md). Maintenance runs as ordinary statements of the user `system`, which bypass admission and are limited instead.
- [Choosing second layouts](choosing-layouts.md). A layout is built once the measured exchanges that it would have removed add up to its cost.
- [Stored joins](stored-joins.md). A layout can hold a join of two tables. It is read only at the versions that it was built from, and the naive plan still runs the join.
- [Jobs that kill nodes](poison-jobs.md). A job that was running at repeated deaths is run in isolation from other such jobs, and is then failed.
- [Failure detection](membership.md). A node is dead after six seconds in which no reachable coordinator has heard from it.
- [Spreading lost work](spreading-work.md). A missing worker's share moves along a chain of copysets, to a different worker for each attempt.
- [The control plane's cost](control-plane.md). A job costs the catalog one read and two commands, and coordinators do not cache tables.
- [The first runs on many machines](many-workers.md). Compilers, calls and speculative tasks limited a hundred small workers, and each of them was reduced.
- [A rack outage](rack-outage.md). A worker that returns gets its former places back, and a connection that was cut is closed even if nobody waits on it.
- [Partial partitions](partial-partitions.md). A live worker that two attempts could not reach is left out of later attempts for a while.
- [The launcher](launcher.md). `./stowage` builds into immutable folders, and a cluster can be bootstrapped only by a permission that expires.

### Clients
- [PostgreSQL's catalogs](pg-catalog.md). A small interpreter on the coordinator answers clients' queries of `pg_catalog`, with the parser and kernels of jobs.
- [The PostgreSQL protocol](gateway.md). We implement the server's half ourselves, with virtual threads and blocking sockets.
- [The console and the job API](console.md). HTTP jobs are ordinary sessions, and the console only sends them SQL, so rights and limits are decided in one place.
- [Seeing what a job does](job-visibility.md). Every operator of every job is timed, and plans and progress stay in the coordinators' memory and out of the catalog.
- [Users and rights](users-and-rights.md). The catalog checks rights within the three calls that a job already makes.
- [Limits for each user](user-limits.md). Job keys, temporary bytes and stored bytes are limited for each user.
- [Limits on clients](client-limits.md). A user's sessions may hold only as much memory as then remains free, and a cancellation works even if the client has stopped reading.
- [TLS](tls.md). Nodes use mutual TLS through BoringSSL with one shared certificate, and a challenge and response on loopback.

### Testing
- [Fuzzing SQL](sql-fuzzing.md). Random queries that have exactly one answer are compared with PostgreSQL, and shrunk through the choices that generated them.
- [Fuzzing layouts](differential-fuzzing.md). Random jobs on random layouts run under every planner, and every operator's claimed properties are checked against its rows.
- [Comparing with PostgreSQL](postgresql.md). Functions and types were compared with a running PostgreSQL, and constants are folded by the workers' own kernels.
- [Simulation](simulation.md). Unmodified nodes run on one thread with simulated time, networks and disks, so that a seed repeats a whole run.
- [Testing second layouts](testing-second-layouts.md). All three randomized tests change second layouts while other statements run, and count that those layouts were read.
- [Faults on real processes](fault-testing.md). Clients record everything that they send and receive, and a separate checker compares the record with each promise.
- [Power cuts](power-cuts.md). Durability was checked on separate machines whose power cuts drop unsynced writes.
- [What the fixes cost](cost-of-fixes.md). The night before and after the fixes of bugs, and an upgrade between the two builds.
- [The outside check](outside-check.md). People who had not written the code checked the promises with clients of their own, and reviewed every changed fault test.
- [The test command's time](test-time.md). Modules and test classes run in parallel JVMs, one for every 4 cores and 12 GB.

### Maintenance
- [Readability](readability.md). Comments were rewritten and classes renamed in the field's own terms, and an engineer who had not seen the code then tried the documents.

### Benchmarks
- [The freight workload](freight-workload.md). Every system generates the same tables from SQL, and runs 40 job templates that reuse all, some or none of their layouts.
- [Spark and DuckDB](peers.md). The other systems are tuned, and take turns with Stowage on the same cores and the same jobs.
- [Measuring whole nights](whole-nights.md). Rounds are checked by checksum and dropped one at a time, so that background jobs are counted and outputs do not inflate the disk budget.
- [The baseline](baseline.md). The first commit that ran the whole night is tagged, and later versions are measured against it.

## Bugs
Each entry says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
[The promise check](promise-check.md) records the runs that look for more.

### Open, for want of time
- [`external-export-not-synced`](../scripts/bugs/external-export-not-synced.py). Lost data: a COPY to a file:// folder is confirmed before its last steps are on disk, so a power cut can make it unreadable or lose it.
- [`external-iceberg-commit-then-deletes-files`](../scripts/bugs/external-iceberg-commit-then-deletes-files.py). Lost data: after a brief loss of the connection to a JDBC catalog, an INSERT deletes the data files of its own committed snapshot, which breaks the table.
- [`external-old-job-writes-outside-again`](../scripts/bugs/external-old-job-writes-outside-again.py). Lost data: after a restore, a COPY that was running at the time of the backup runs again, and replaces newer, confirmed files outside the cluster.
- [`external-output-not-synced`](../scripts/bugs/external-output-not-synced.py). Lost data: confirmed output in a file system is not fully synced, so a power cut can take it away or leave it unreadable.
- [`external-paused-coordinator-overwrites`](../scripts/bugs/external-paused-coordinator-overwrites.py). Lost data: a paused coordinator wakes up and replaces a newer, confirmed COPY with the output of a job that is long done.
- [`outcome-batch-half-published`](../scripts/bugs/outcome-batch-half-published.py). Lost data: a batch of the extended protocol that fails is left half published, although its client gets a definite error.
- [`outcome-key-drops-other-write`](../scripts/bugs/outcome-key-drops-other-write.py). Lost data: a write under a used job key is acknowledged and dropped, although it is not the write that the key was used for.
- [`outcome-keyed-transaction-split`](../scripts/bugs/outcome-keyed-transaction-split.py). Lost data: with a driver that sends BEGIN by itself, a job key cuts the transaction in two, and publishes its first write at once.
- [`outcome-rename-swallows-insert`](../scripts/bugs/outcome-rename-swallows-insert.py). Lost data: a confirmed INSERT vanishes at the COMMIT of a transaction that renamed the table and gave its name to another.
- [`outcome-settings-outlive-scope`](../scripts/bugs/outcome-settings-outlive-scope.py). Lost data: a search_path that should have ended stays in force, and later statements change the wrong schema's table.
- [`raft-damaged-snapshot-spreads`](../scripts/bugs/raft-damaged-snapshot-spreads.py). Lost data: one flipped bit in the leader's snapshot destroys a second member's good disk, and the catalog then never starts again.
- [`raft-empty-disk-passes-for-intact`](../scripts/bugs/raft-empty-disk-passes-for-intact.py). Lost data: a member whose log is gone can still count as intact, so two empty disks of three silently undo confirmed writes instead of stopping the catalog.
- [`raft-new-segment-name-not-synced`](../scripts/bugs/raft-new-segment-name-not-synced.py). Lost data: writes are confirmed from a new segment of the catalog's log whose name has never been synced, on every member at once.
- [`raft-rollback-deletes-confirmed-files`](../scripts/bugs/raft-rollback-deletes-confirmed-files.py). Lost data: a catalog that has gone back in time answers without confirmed rows, and then has the workers delete them, although every worker can prove it wrong.
- [`raft-single-member-forgets-silently`](../scripts/bugs/raft-single-member-forgets-silently.py). Lost data: one flipped bit in the log of a catalog with one member silently undoes every later write.
- [`raft-stale-entries-under-snapshot`](../scripts/bugs/raft-stale-entries-under-snapshot.py). Lost data: after one failover and one emptied member, a confirmed INSERT is gone, because a former leader passes on entries that were never committed.
- [`replica-drain-ignores-running-writes`](../scripts/bugs/replica-drain-ignores-running-writes.py). Lost data: `stowage drain` says that a worker "may be stopped" while a running job is still writing to it, and that job is then confirmed on it.
- [`replica-good-copies-dropped-for-unverified-ones`](../scripts/bugs/replica-good-copies-dropped-for-unverified-ones.py). Lost data: when workers return with damaged files, the good copies that repair had made are deleted in favour of theirs, which nobody has read.
- [`replica-restore-after-compaction`](../scripts/bugs/replica-restore-after-compaction.py). Lost data: restoring a catalog backup loses tables that nobody has touched since, because the system itself compacted them.
- [`replica-shared-worker-folder`](../scripts/bugs/replica-shared-worker-folder.py). Lost data: a second worker that is started on a running worker's folder is let in, and the cluster then deletes every copy of confirmed files.
- [`replica-table-outgrows-its-manifest`](../scripts/bugs/replica-table-outgrows-its-manifest.py). Lost data: a confirmed INSERT can make a whole table unreadable for good, once the list of its files is more than one message.
- [`replica-worker-with-many-files-cannot-rejoin`](../scripts/bugs/replica-worker-with-many-files-cannot-rejoin.py). Lost data: a worker with more than about 1.3 million files can never join again after a restart, so a power cut takes all tables away for good.
- [`sql-ctas-rounds-later-writes`](../scripts/bugs/sql-ctas-rounds-later-writes.py). Lost data: a DECIMAL column of CREATE TABLE ... AS silently rounds what later statements store in it.
- [`sql-plain-numeric-drops-digits`](../scripts/bugs/sql-plain-numeric-drops-digits.py). Lost data: NUMERIC without a scale silently drops digits, as a column, as a cast and as a long literal.
- [`outcome-http-misleading-outcomes`](../scripts/bugs/outcome-http-misleading-outcomes.py). Lost data: the job API answers "done" to BEGIN, ROLLBACK and SET, which do nothing there, and "cancelled" for a write that is published.
- [`external-takeover-applies-copy-twice`](../scripts/bugs/external-takeover-applies-copy-twice.py). Wrong answer: a COPY that rewrites the folder or the file that it reads is applied twice if its coordinator dies after publishing.
- [`job-compaction-reorders-table`](../scripts/bugs/job-compaction-reorders-table.py). Wrong answer: the system's own compaction changes the order of a table that was made with ORDER BY, if one worker lacks one of its files.
- [`job-ordered-table-read-out-of-order`](../scripts/bugs/job-ordered-table-read-out-of-order.py). Wrong answer: a table that was made with ORDER BY is read out of order if a large partition was written as two files.
- [`outcome-committed-key-told-failed`](../scripts/bugs/outcome-committed-key-told-failed.py). Wrong answer: a keyed transaction that was committed gets a definite error when it is sent again, and so is doubled.
- [`outcome-failed-copy-leaves-key-open`](../scripts/bugs/outcome-failed-copy-leaves-key-open.py). Wrong answer: a keyed transaction is told that it failed for good, and its earlier sending is then committed all the same.
- [`outcome-modes-ignored`](../scripts/bugs/outcome-modes-ignored.py). Wrong answer: READ ONLY, REPEATABLE READ and SERIALIZABLE are accepted and ignored, and now() moves within a transaction.
- [`outcome-published-key-told-failed`](../scripts/bugs/outcome-published-key-told-failed.py). Wrong answer: a keyed job that has been published gets a definite error when it is sent again, and so is doubled.
- [`outcome-repeated-copy-told-failed`](../scripts/bugs/outcome-repeated-copy-told-failed.py). Wrong answer: a keyed COPY FROM that was published is told that it failed when it is sent again, and so is loaded twice.
- [`outcome-repeated-job-told-table-missing`](../scripts/bugs/outcome-repeated-job-told-table-missing.py). Wrong answer: a keyed job with parameters that was published is told that it failed when it is sent again, and so runs twice.
- [`outcome-stale-prepared-statement`](../scripts/bugs/outcome-stale-prepared-statement.py). Wrong answer: after its table changes, a prepared statement returns values under other columns' names, and stores garbage.
- [`sql-bitwise-not-precedence`](../scripts/bugs/sql-bitwise-not-precedence.py). Wrong answer: `~a & b` is computed as `~(a & b)`.
- [`sql-char-is-not-padded`](../scripts/bugs/sql-char-is-not-padded.py). Wrong answer: in a CHAR(n) column trailing spaces count, so filters, joins and DISTINCT miss rows.
- [`sql-create-from-stdin-drops-constraints`](../scripts/bugs/sql-create-from-stdin-drops-constraints.py). Wrong answer: CREATE TABLE ... FROM STDIN silently forgets the NOT NULL, VARCHAR(n) and DEFAULT that it declares.
- [`sql-default-ignores-its-type`](../scripts/bugs/sql-default-ignores-its-type.py). Wrong answer: the type or cast of a DEFAULT is parsed and then ignored, so another value is stored.
- [`sql-default-time-zone`](../scripts/bugs/sql-default-time-zone.py). Wrong answer: a DEFAULT of type TIMESTAMPTZ ignores a SET TIME ZONE earlier in the same message, so every row stores another instant.
- [`sql-execute-ignores-time-zone`](../scripts/bugs/sql-execute-ignores-time-zone.py). Wrong answer: EXECUTE reads its TIMESTAMPTZ arguments in UTC instead of the session's zone, and stores another instant.
- [`sql-interval-literal-misread`](../scripts/bugs/sql-interval-literal-misread.py). Wrong answer: the SQL standard's forms of an INTERVAL are read as seconds, so INTERVAL '1 12:00:00' is twelve hours and a second.
- [`sql-real-in-list`](../scripts/bugs/sql-real-in-list.py). Wrong answer: `weight IN (0.1, 0.2)` finds no row of a REAL column, and NOT IN finds them all.
- [`sql-six-digit-date-misread`](../scripts/bugs/sql-six-digit-date-misread.py). Wrong answer: the date '240115' is read and stored as 5 January 2401.
- [`sql-to-date-ignores-pattern`](../scripts/bugs/sql-to-date-ignores-pattern.py). Wrong answer: to_date and to_timestamp ignore their pattern when the text does not fit it, and guess a date instead.
- [`external-concurrent-overwrites`](../scripts/bugs/external-concurrent-overwrites.py). Wrong answer: two COPYs with OVERWRITE into one folder delete each other's markers, so a reader gets the rows of both.
- [`external-iceberg-expired-snapshot-appended-twice`](../scripts/bugs/external-iceberg-expired-snapshot-appended-twice.py). Wrong answer: an Iceberg INSERT is appended twice if its coordinator dies after the commit, and its snapshot is expired before the takeover.
- [`outcome-execute-arguments-and-cursors`](../scripts/bugs/outcome-execute-arguments-and-cursors.py). Wrong answer: EXECUTE converts its arguments by way of text, and cursors show rows of transactions that were rolled back.
- [`outcome-lost-transaction-answers`](../scripts/bugs/outcome-lost-transaction-answers.py). Wrong answer: after its coordinator was paused, a transaction's queries of the catalogs silently leave out its own tables and rows.
- [`outcome-portal-takes-late-snapshot`](../scripts/bugs/outcome-portal-takes-late-snapshot.py). Wrong answer: a cursor that a driver opens with Bind sees the changes that are made after it was opened.
- [`outcome-view-loses-folded-column`](../scripts/bugs/outcome-view-loses-folded-column.py). Wrong answer: a column that a view needs can be dropped without CASCADE, and the view then reads NULL for it, and shows other rows.
- [`outcome-view-made-during-column-change`](../scripts/bugs/outcome-view-made-during-column-change.py). Wrong answer: a view that is created while another session renames its table's columns silently reads other columns, or none.
- [`outcome-view-reads-other-column`](../scripts/bugs/outcome-view-reads-other-column.py). Wrong answer: a view that was private while another session renamed its table's columns silently reads another column.
- [`sql-catalog-queries-differ`](../scripts/bugs/sql-catalog-queries-differ.py). Wrong answer: a query of pg_catalog or information_schema accepts ungrouped columns and pairs them with other rows' counts, and compares REALs wrongly.
- [`sql-current-schema-is-public`](../scripts/bugs/sql-current-schema-is-public.py). Wrong answer: in a job, current_schema() is 'public' whatever the search path is.
- [`sql-date-widened-without-zone`](../scripts/bugs/sql-date-widened-without-zone.py). Wrong answer: date_trunc, date_bin and generate_series of DATEs ignore the session's zone, so their epochs and conversions are hours off.
- [`sql-decimal-math-in-doubles`](../scripts/bugs/sql-decimal-math-in-doubles.py). Wrong answer: power, log and the variances of exact numbers are computed in DOUBLEs, so floor(log(10, 1000)) is 2 and money rounds to the wrong cent.
- [`sql-interval-days-become-hours`](../scripts/bugs/sql-interval-days-become-hours.py). Wrong answer: across a change of the clocks, a day becomes 24 hours in CASE, COALESCE, aggregates, lag, age and RANGE frames.
- [`sql-interval-hours-become-days`](../scripts/bugs/sql-interval-hours-become-days.py). Wrong answer: EXTRACT(HOUR ...) of a sum or multiple of hours wraps at 24, so three shifts of ten hours are six hours.
- [`sql-jsonb-acts-as-text`](../scripts/bugs/sql-jsonb-acts-as-text.py). Wrong answer: a jsonb value is compared, sorted and concatenated as text.
- [`sql-regex-captures-differ`](../scripts/bugs/sql-regex-captures-differ.py). Wrong answer: substring and regexp_replace return other text than PostgreSQL, or NULL, for ordinary patterns.
- [`sql-small-wrong-values`](../scripts/bugs/sql-small-wrong-values.py). Wrong answer: ten rarely used forms give a value that PostgreSQL does not.
- [`sql-to-char-garbles-patterns`](../scripts/bugs/sql-to-char-garbles-patterns.py). Wrong answer: to_char copies or misreads the patterns that it does not know, so three in the afternoon is '03:06 A.M.'.
- [`sql-using-keeps-narrow-type`](../scripts/bugs/sql-using-keeps-narrow-type.py). Wrong answer: the column that an outer join's USING merges keeps one side's type, so a division of it truncates.
- [`job-merge-real-zero`](../scripts/bugs/job-merge-real-zero.py). Wrong answer: a MERGE on a REAL key overwrites a stored -0 with 0, in a column that it does not assign.
- [`access-bounds-leak-to-other-user`](../scripts/bugs/access-bounds-leak-to-other-user.py). Security: a user with no right on a range table can read its bounds, which are values of its rows.
- [`access-commit-after-revoke`](../scripts/bugs/access-commit-after-revoke.py). Security: COMMIT publishes a transaction's writes after its user has lost the right to make them.
- [`access-export-after-revoke`](../scripts/bugs/access-export-after-revoke.py). Security: a COPY to a URL is published after its user's right on the location was revoked, and even after the user was dropped.
- [`access-files-open-to-all`](../scripts/bugs/access-files-open-to-all.py). Security: a node's folder and a catalog backup can be read by every account of the machine, with the locations' keys and the tables' rows in them.
- [`access-view-rows`](../scripts/bugs/access-view-rows.py). Security: a user who may read only a view can read every row that the view leaves out.
- [`access-view-stored-values`](../scripts/bugs/access-view-stored-values.py). Security: values of a table reach a user who may read only a view that leaves them out, in plans and in range bounds.
- [`access-keys-in-job-text`](../scripts/bugs/access-keys-in-job-text.py). Security: a statement that fails keeps a location's credentials in system.jobs, where every user with SELECT on system.jobs reads them.
- [`access-names-can-be-squatted`](../scripts/bugs/access-names-can-be-squatted.py). Security: any user can take a name first, and so receive a superuser's rows or answer another user's queries. No administrator can prevent it.
- [`access-password-guessing`](../scripts/bugs/access-password-guessing.py). Security: passwords can be guessed at the SQL port without any pause, limit or trace.
- [`access-http-login-lockout`](../scripts/bugs/access-http-login-lockout.py). Security: a client without a password keeps users at other addresses from logging in to the console and the job API.
- [`access-refused-grant-holds-table`](../scripts/bugs/access-refused-grant-holds-table.py). Security: a user with no right on a table can hold on to it, so that its owner cannot free its space and cannot be dropped.
- [`sql-uuid-to-text-fails`](../scripts/bugs/sql-uuid-to-text-fails.py). Crash: casting a UUID to text fails with an internal error once the column has a NULL and its rows have passed through a join.
- [`job-aggregate-over-spilled-join-fills-heap`](../scripts/bugs/job-aggregate-over-spilled-join-fills-heap.py). Crash: a GROUP BY over a join that spills fills the heap of every worker and fails with 53200, if the join returns some tens of thousands of rows.
- [`job-output-of-spilled-join-fills-heap`](../scripts/bugs/job-output-of-spilled-join-fills-heap.py). Crash: on a worker with an idle core, the output of a join that spills fills the heap, if the rows that match are shorter than the others.
- [`job-sorted-write-fills-heap`](../scripts/bugs/job-sorted-write-fills-heap.py). Crash: writing a table of many partitions that is sorted by a long text fills the heap of every worker, again and again.
- [`job-stored-join-self-join`](../scripts/bugs/job-stored-join-self-join.py). Crash: with a stored join in place, a query that reads one of its two tables twice fails with XX000 whenever the join is put back.
- [`job-top-n-fills-heap`](../scripts/bugs/job-top-n-fills-heap.py). Crash: ORDER BY ... LIMIT fills the heap of every worker and fails with 53200, if its first rows are long and later rows are short.
- [`job-window-string-agg-fills-heap`](../scripts/bugs/job-window-string-agg-fills-heap.py). Crash: string_agg over a window fills the heap of every worker, although its values have only 13 KB.
- [`limits-planning-kills-coordinator`](../scripts/bugs/limits-planning-kills-coordinator.py). Crash: one short query of a large view, or many large statements at once, run the coordinator out of heap.
- [`sql-create-index-search-path`](../scripts/bugs/sql-create-index-search-path.py). Crash: CREATE INDEX ends with an internal error in any session that has a search path or a temporary table.
- [`sql-nested-aggregate-internal-error`](../scripts/bugs/sql-nested-aggregate-internal-error.py). Crash: an aggregate of an outer query inside another aggregate's FILTER ends with an internal error.
- [`sql-subpartition-wide-literal`](../scripts/bugs/sql-subpartition-wide-literal.py). Crash: a filter with a large constant fails with XX000 if the table is subpartitioned by an expression of a narrow DECIMAL column.
- [`job-exists-cross-joins`](../scripts/bugs/job-exists-cross-joins.py). Hang: an EXISTS over two tables that are linked only through the outer row's key runs as a cross join, and does not end at real sizes.
- [`job-hung-disk-hangs-job`](../scripts/bugs/job-hung-disk-hangs-job.py). Hang: a job of one task never ends if the disk of its worker hangs, although two other workers have the file.
- [`limits-lookup-slots`](../scripts/bugs/limits-lookup-slots.py). Hang: eight long queries of one ordinary user stop everybody's reads of system tables and pg_catalog, and no superuser can end them.
- [`limits-planning-has-no-bound`](../scripts/bugs/limits-planning-has-no-bound.py). Hang: valid statements are planned for tens of seconds or for minutes, and one outlasts its statement_timeout.
- [`raft-election-races-fence`](../scripts/bugs/raft-election-races-fence.py). Hang: a member that stands for election while another message raises its term stops itself with a false disk error, which can stop the catalog.
- [`raft-log-behind-snapshot-never-catches-up`](../scripts/bugs/raft-log-behind-snapshot-never-catches-up.py). Hang: a member whose log ends before its snapshot, after a kill during a snapshot's installation or one damaged entry, can take no entry again.
- [`raft-lost-term-file-blocks-member`](../scripts/bugs/raft-lost-term-file-blocks-member.py). Hang: a member that has lost its file `raft-meta` never starts again, so one bad disk of three keeps the catalog down after a power cut.
- [`raft-unreachable-leader-stays-leader`](../scripts/bugs/raft-unreachable-leader-stays-leader.py). Hang: a leader that nobody can call stays leader, so one member's failed link stops the whole cluster for as long as it lasts.
- [`replica-drain-stuck-on-deletion-vector`](../scripts/bugs/replica-drain-stuck-on-deletion-vector.py). Hang: once any worker has been lost for good, draining another never finishes if a table has deleted rows.
- [`job-join-with-empty-input-runs-on`](../scripts/bugs/job-join-with-empty-input-runs-on.py). Hang: a join one of whose inputs has no rows still computes the other one, for minutes or more on a table of seven rows.
- [`job-one-broken-link-fails-writes`](../scripts/bugs/job-one-broken-link-fails-writes.py). Broken promise: one broken link between two of three workers makes every write with a full exchange fail, for as long as it lasts.
- [`job-unwritable-worker-fails-updates`](../scripts/bugs/job-unwritable-worker-fails-updates.py). Broken promise: one worker that cannot write fails every large UPDATE, and every write that reads a shared WITH query in place.
- [`job-worker-that-cannot-call-fails-jobs`](../scripts/bugs/job-worker-that-cannot-call-fails-jobs.py). Broken promise: one worker that cannot call the others has the healthy ones given up, and so fails jobs with a full exchange.
- [`replica-rebalance-parts-file-from-vector`](../scripts/bugs/replica-rebalance-parts-file-from-vector.py). Broken promise: while files move to new workers, a table with deleted rows becomes unreadable, with no fault at all.
- [`external-cancelled-export-unknown-for-good`](../scripts/bugs/external-cancelled-export-unknown-for-good.py). Broken promise: CANCEL JOB leaves the key of a COPY to a URL at 40003 for ever, although nothing was or will be published.
- [`external-copy-error-although-published`](../scripts/bugs/external-copy-error-although-published.py). Broken promise: a COPY to a URL ends with an error that means "nothing was published", although it has replaced the old output.
- [`external-copy-unknown-for-good`](../scripts/bugs/external-copy-unknown-for-good.py). Broken promise: a short outage of the store while a COPY publishes leaves its key at 40003 for ever, and its folder unreadable.
- [`external-full-disk-spoils-export`](../scripts/bugs/external-full-disk-spoils-export.py). Broken promise: a COPY with OVERWRITE that cannot write its marker publishes nothing, and yet makes the earlier, confirmed output unreadable.
- [`job-compact-does-not-erase`](../scripts/bugs/job-compact-does-not-erase.py). Broken promise: after DELETE and ALTER TABLE ... COMPACT, the deleted rows can stay on the workers' disks for good.
- [`job-copy-fails-on-one-broken-link`](../scripts/bugs/job-copy-fails-on-one-broken-link.py). Broken promise: one broken link fails every large COPY into a partitioned table, on a cluster of any size, while other jobs go on.
- [`job-result-not-recomputed`](../scripts/bugs/job-result-not-recomputed.py). Broken promise: a query fails if one worker is paused for some seconds, or dies, while the client is reading the rows.
- [`outcome-api-cancel-after-publishing`](../scripts/bugs/outcome-api-cancel-after-publishing.py). Broken promise: the job API reports an EXPLAIN ANALYZE of a write as cancelled, with 57014, after its rows have been published.
- [`outcome-execute-not-atomic`](../scripts/bugs/outcome-execute-not-atomic.py). Broken promise: a message of several statements is not one transaction if it writes by EXECUTE.
- [`outcome-rolled-back-transaction-uses-key`](../scripts/bugs/outcome-rolled-back-transaction-uses-key.py). Broken promise: a pause of its coordinator fails a keyed transaction for good, and every repeat under its key gets 40001.
- [`outcome-system-split-fails-transaction`](../scripts/bugs/outcome-system-split-fails-transaction.py). Broken promise: the system's own split of a growing range makes a transaction fail with 40001, although no other session has done anything.
- [`outcome-wrong-clock-forgets-key`](../scripts/bugs/outcome-wrong-clock-forgets-key.py). Broken promise: a coordinator whose clock is a day ahead tells the repeat of a committed transaction that it failed.
- [`replica-full-disk-stops-repair`](../scripts/bugs/replica-full-disk-stops-repair.py). Broken promise: while one worker's disk is full, files that belong on it never get their third copy, although other machines have room.
- [`replica-last-copy-never-repaired`](../scripts/bugs/replica-last-copy-never-repaired.py). Broken promise: a file that is down to one copy stays so, if the other members of its copyset are up but cannot take a copy.
- [`replica-undeletable-file-stops-repair`](../scripts/bugs/replica-undeletable-file-stops-repair.py). Broken promise: one file that a worker cannot delete stops the repair of other damaged copies on that worker, and the freeing of its disk.
- [`replica-unopenable-file-counts-as-copy`](../scripts/bugs/replica-unopenable-file-counts-as-copy.py). Broken promise: a replica that the disk refuses to open counts as a good copy for ever, and hides other damage on its worker from the scrubber.
- [`sql-documented-differences`](../scripts/bugs/sql-documented-differences.py). Broken promise: three documented differences give other values than PostgreSQL without an error, although the SQL standard allows each.
- [`sql-subpartitions-under-search-path`](../scripts/bugs/sql-subpartitions-under-search-path.py). Broken promise: SUBPARTITIONED BY cannot be used while the search_path begins with any schema but public.
- [`access-quota-through-transactions`](../scripts/bugs/access-quota-through-transactions.py). Broken promise: a user publishes any multiple of max_stored_bytes, by creating tables of one name in several transactions.
- [`external-copy-discards-other-jobs-file`](../scripts/bugs/external-copy-discards-other-jobs-file.py). Broken promise: a COPY to one file deletes the unpublished file of any other job whose URL starts the same, which then fails with 58P01.
- [`job-false-deaths-fail-job`](../scripts/bugs/job-false-deaths-fail-job.py). Broken promise: wrong declarations of death fail an innocent job for good, with 58000, although no process died.
- [`job-link-drops-large-packets`](../scripts/bugs/job-link-drops-large-packets.py). Broken promise: a link between two workers that drops only large packets stalls a job for three minutes, where a link that is cut costs six seconds.
- [`job-rename-stalls-automatic-layouts`](../scripts/bugs/job-rename-stalls-automatic-layouts.py). Broken promise: after a narrower table is renamed into the place of a join's partner, the system builds and refreshes no layout for any table.
- [`sql-decimal-join-overflows`](../scripts/bugs/sql-decimal-join-overflows.py). Broken promise: an equality join or IN between exact numbers of very different scales fails with 22003, although the same comparison works anywhere else.
- [`sql-harmless-schema-statements-fail`](../scripts/bugs/sql-harmless-schema-statements-fail.py). Broken promise: SET SCHEMA to a table's own schema fails, and so does DROP TABLE IF EXISTS while no schema of the search path exists.

### `stowage run` and `stowage sql`
- [`command-cli-mangles-arguments`](bugs/command-cli-mangles-arguments.md). Arguments lost their text without a locale.
- [`command-run-calls-unknown-failed`](bugs/command-run-calls-unknown-failed.md). `stowage run` reported an unknown outcome as a failure.
- [`command-run-destroys-before-reading`](bugs/command-run-destroys-before-reading.md). `stowage run` moved a backup behind what destroyed its rows.
- [`command-run-drops-statements`](bugs/command-run-drops-statements.md). `stowage run` dropped statements without a word.
- [`command-run-ignores-transactions`](bugs/command-run-ignores-transactions.md). `stowage run` ignored BEGIN and COMMIT, and destroyed the input of a failed job.
- [`command-run-misses-view-inputs`](bugs/command-run-misses-view-inputs.md). `stowage run` started a job before the table under its view was written.
- [`command-run-repeats-night`](bugs/command-run-repeats-night.md). `stowage run --night` repeated finished jobs.
- [`command-sql-ignores-write-errors`](bugs/command-sql-ignores-write-errors.md). `stowage sql` ignored output that it could not write.
- [`command-sql-rolls-back-with`](bugs/command-sql-rolls-back-with.md). `stowage sql` rolled back a change that begins with WITH.
- [`command-takes-client-time-zone`](bugs/command-takes-client-time-zone.md). `stowage sql` and `run` took the time zone of the client's machine.

### External files and Iceberg
- [`external-damaged-footer-kills-coordinator`](bugs/external-damaged-footer-kills-coordinator.md). One wrong byte in a footer's length killed the coordinator.
- [`external-declared-columns-read-as-null`](bugs/external-declared-columns-read-as-null.md). A declared column was read as NULL although the files had it.
- [`external-delta-table-read-by-glob`](bugs/external-delta-table-read-by-glob.md). A Delta Lake table was read with its deleted rows when named by a glob or a partition.
- [`external-false-claim-fails-job`](bugs/external-false-claim-fails-job.md). A task that acted on a false claim failed a job that was right.
- [`external-glob-reads-half-published`](bugs/external-glob-reads-half-published.md). A glob read a part of the output of a COPY.
- [`external-gzip-rest-ignored`](bugs/external-gzip-rest-ignored.md). Damage at the start of a gzip member dropped all later rows.
- [`external-iceberg-as-of-drops-offset`](bugs/external-iceberg-as-of-drops-offset.md). `as_of` dropped the offset of a time.
- [`external-iceberg-deletes-kill-coordinator`](bugs/external-iceberg-deletes-kill-coordinator.md). Many position delete files filled the heap of the coordinator.
- [`external-iceberg-equality-deletes`](bugs/external-iceberg-equality-deletes.md). Equality deletes removed the wrong rows for two kinds of key.
- [`external-iceberg-time-travel-pruning`](bugs/external-iceberg-time-travel-pruning.md). Time travel skipped files by the bounds of another column.
- [`external-iceberg-uuid-lost`](bugs/external-iceberg-uuid-lost.md). A new Iceberg table stored none of a UUID column.
- [`external-import-reads-incomplete-folder`](bugs/external-import-reads-incomplete-folder.md). The client's import read a folder with `_INCOMPLETE`.
- [`external-input-silently-changed`](bugs/external-input-silently-changed.md). Five kinds of input were loaded with other values, rows or columns.
- [`external-int96-saturates`](bugs/external-int96-saturates.md). An INT96 timestamp out of range was read as another.
- [`external-planning-ignores-timeout`](bugs/external-planning-ignores-timeout.md). Planning that waited for a silent store could not be cancelled.
- [`external-planning-many-files`](bugs/external-planning-many-files.md). Planning a folder of thousands of files took far more than 3 seconds.
- [`external-short-chunk-hangs-workers`](bugs/external-short-chunk-hangs-workers.md). One small damaged Parquet file stopped every worker.

### Rights and secrets
- [`access-symlink-race`](bugs/access-symlink-race.md). A folder that was swapped for a link led outside a location.

### One client stops a node
- [`limits-catalog-filled-by-names`](bugs/limits-catalog-filled-by-names.md). Sixteen tables with very long names stopped the cluster for good.
- [`limits-catalog-heap-filled-by-tiny-tables`](bugs/limits-catalog-heap-filled-by-tiny-tables.md). Tables of one row and a million partitions filled the catalog's heap.
- [`limits-catalog-pages-not-bounded-in-bytes`](bugs/limits-catalog-pages-not-bounded-in-bytes.md). Large metadata of one user stopped repair and system.tables for everybody.
- [`limits-coordinator-frozen`](bugs/limits-coordinator-frozen.md). A few statements that computed for long froze a coordinator for everybody.
- [`limits-ended-http-jobs-fill-heap`](bugs/limits-ended-http-jobs-fill-heap.md). Ended jobs of the HTTP API kept their statements.
- [`limits-grants-and-definitions`](bugs/limits-grants-and-definitions.md). One user could use up the cluster's grants, and its room for views and comments.
- [`limits-health-port-fills-heap`](bugs/limits-health-port-fills-heap.md). Long request heads at the health port killed a small node.
- [`limits-http-chunks-hold-memory`](bugs/limits-http-chunks-hold-memory.md). Unfinished HTTP requests used up the coordinator's network buffers.
- [`limits-http-unread-replies`](bugs/limits-http-unread-replies.md). One HTTP connection that never read killed the coordinator.
- [`limits-large-schema-stalls-catalog`](bugs/limits-large-schema-stalls-catalog.md). Renaming or dropping a large schema in a transaction stalled the catalog.
- [`limits-metadata-kills-catalog`](bugs/limits-metadata-kills-catalog.md). Comments, defaults and views could fill the heap of every member of the catalog.
- [`limits-savepoint-names-fill-heap`](bugs/limits-savepoint-names-fill-heap.md). Savepoints with long names filled the coordinator's heap.
- [`limits-unread-catalog-results`](bugs/limits-unread-catalog-results.md). Results that nobody read filled the coordinator's heap.

### Others
- [`build-clean-races-with-launcher`](bugs/build-clean-races-with-launcher.md). `./mvnw clean verify` raced with the build of `./stowage`.

## Open problems

### First
- **A wrong answer is not ruled out** in [the run on 1,000 machines](#many-machines), whose verdicts were not recorded.
- `NetworkFaultsTest` failed once, at 5a7aedfd: a keyed transaction got 40001 after its client had timed out. 4e8c25d9 closes such a race, and the test has passed once since.
  The failed run's record was not kept, so we have not confirmed that this was its cause.
- Still to be measured: a third round against Spark at scale 10; the second, the changing and the daily-loaded night, and TPC-H, at full length and with stored joins;
  the processor time of a night without repeats; and the test command on 2 cores since bb4ff64.
- To be tidied: `JobCommandProcessor` (575 lines) and `ExpressionAstBuilder` (495) should be split, and `Draft`, `Uninterrupted`, `Namespace` and `Workspace` need fuller names.
- The SQL fuzzer's recorded run ended as failed, because of the five timeouts below. Four of them remain.
- `SlowNetworkTest` allows 1.3 times the useful bytes, and most runs carry 1.09 to 1.16. Two carried 1.20 and 1.24 with no task restarted, perhaps
  for third copies that were given up half way. That is not confirmed, and could make the test fail now and then.

### Many machines
- **[The run on 1,000 machines failed](../docs/scale.md#one-thousand-machines)**, on a network with many broken links. Of 54 jobs, 41 failed or did not pass their check, and the reasons were not
  recorded, so a wrong answer is not ruled out. It must be run again.
- A rack's cut and [a partial partition](partial-partitions.md#what-is-left) raise the 99th percentile by more than three times. The hour's samples of the coordinators' and the catalog's load were lost.
- Under heavy overload, healthy workers are declared dead for some seconds: a dozen times in the blind run on 600 workers, and hundreds of times with 600 on one machine.
- A table keeps its number of slices when workers are added, until it is rewritten.

### The night on a saturated network
- On 97 capped machines the links are under half full, and aware does 1.47 times blind's jobs, not 2; with second layouts 1.8 to 2.4, not 3. Half of blind's exchange
  bytes never leave their worker. [The figures](../docs/scale.md#a-saturated-network), and [what we know of the causes](flow-control.md#what-we-learned-about-the-targets).
- Without a cap they do 1.2 times the jobs of 9615486, not 1.5. A destroyed machine cost 1.14 times the time in one run and 1.29 in another.
- Copies of outputs (35 GB) outweigh exchanges (27 GB, or 11 with second layouts). Outputs [have become 7% smaller](file-format.md#narrow-columns), and standard Parquet offers little more.
- The first round after a restart takes 1.6 to 1.8 times as long as later ones, in builds without the ahead-of-time cache.
- A receiver does not download until the sending stage has ended, and a running task is never preempted. One job with many long tasks
  has occupied every core for over 30 s.
- On one machine at scale 1, over half of the time is not in operators, and [no one cost is large](flat-profile.md).
  [The targets on one machine](../docs/performance.md) for speed are mostly missed. The night at scale 10 against Spark has only two rounds.
- Whole nights miss their target for CPU.
- `retry_bytes` misses repeats that are abandoned, and `wire_bytes` is counted before the link's compression.

### Second layouts in the search
- A [stored join](stored-joins.md#what-is-left) has two tables and no remainder, so tables that change between every two runs get none.
- The rows of a layout's omitted keys are found by scanning the table. A window still sends a hot key to one task, which can use [only its own worker's idle cores](idle-cores.md).
- The cost of a scan assumes that a table's rows are stored in the order of their dates. No statistic confirms it.

### Choosing layouts
- [A first night of 9,000 jobs](../docs/performance.md#a-night-of-9000-jobs) sorts 69% of the old rows and takes 91% of the old CPU, against targets of 65% and 80%.
  With 60% more disk it moves 20.4% of the old bytes, against 17%.
- A second layout can lead the search to [a join order that moves more](stored-joins.md#why-tpc-h-sorts-more), as in TPC-H query 7.
- A coordinator that starts knows only the latest 20,000 jobs, so `system.layouts.reads` can differ between coordinators.
- [Background jobs](background-jobs.md#what-is-left) have the same network priority as users' jobs.

### Changing rows
- A change [empties every second layout that holds one of its rows](deletion-vectors.md#second-layouts), so a table that changes daily has its layouts built again daily.
- Any two changes of one table conflict, even of different rows, and the loser runs again. Beyond 64 at once, some may fail with 40001.
- RETURNING, and TRUNCATE of several tables, are refused. A scattered change reads every page of the columns that it needs.
- Only subpartitions prove that a DELETE takes a whole file. A range partition's file is read first, and then dropped.
- [The night after 30 days of MERGEs](../docs/performance.md#daily-merges) was no slower in one run of 2,000 jobs, but it was warmer and had a quieter machine than the night before. It sorts 26% more rows.

### Not started
- The Spark engine.
- On the code as fixed: 200 jobs on 80 workers with cut links, 100,000 queries of the SQL fuzzer, the long `bench faults`, 10,000 simulated seeds, all planted bugs, `scripts/large-catalog` at full size,
  and a comparison of TPC-H's and TPC-DS's plans with those of 9b87dbd5. By arithmetic, 30,000 wide tables with bounds of their own may not fit a member of 4 GB.
- The `*-review` entries under [Bugs](#bugs) list weaknesses that were read from the code and not reproduced.

### The console and the job API
- A coordinator's restart loses its recent plans and its history of load. A running stage shows no figures for its operators until it ends, and a failed job's row has none of its unfinished run's.
- `percent_done` counts whole tasks, so it stands still while a stage's only tasks are running. `import` shows no bar while it sends a client's files.
- Lists of tables and partitions end at 1,000, and no list has a search. The night's page downloads a row for each job. It worked with 16,000, but twelve hours of jobs may exceed what one query can keep.
- The API has no COPY, and cannot revoke one token.
- The systemd unit was only checked by `systemd-analyze verify`, and never run. The metrics were never read by a real Prometheus, and have no histograms. Workers' logs carry no job ids.
- The API has not been through the fault tests, and the console was tested only in Chromium.

### SQL
- Five of the fuzzer's 509,170 queries ran for over 120 s. [In those that were examined](sql-fuzzing.md#the-timeouts), PostgreSQL reorders outer joins, which we now do too,
  or skips one input of a join because the other is empty, which we do [only for stages that have not started](bugs/job-join-with-empty-input-runs-on.md).
- A transformation is chosen from estimates and never undone. [It can raise the naive bound](transformation-rules.md#the-naive-twin), and under `blind`
  [it makes TPC-H 18 move 70% more](transformation-rules.md#what-did-not-pay).
- Planning is bounded by counting work, and the bounds are calibrated, not proved. Very large plans get a greedy first pass that costs 23 to 32% more.
- `x IN (...)::int` and `USING (...) AS j` are syntax errors.

### Clients
- Each query of `pg_catalog` about relations lists all tables, [which takes over a second for 10,000](pg-catalog.md#speed) on a busy machine. psql's `\d t` makes several.
- Binary COPY, scrollable cursors and parameters of the types INTERVAL and TIME are refused. `pg_stat_activity` knows one coordinator's sessions. [The rest](../docs/clients.md#what-does-not-work).
- One version of each client is tested. Cursors have not been through the fault tests.

### Transactions and views
- Two transactions that update different rows of one table conflict, and so do one that deletes and a concurrent INSERT. A long transaction can lose every race.
- An idle transaction keeps its tables' old files for as long as its session lives. REPEATABLE READ and SERIALIZABLE are refused.
- ROLLBACK TO cannot undo a write. `system.jobs` does not say which transaction a job belonged to, or that it was rolled back.
- Another session's temporary views do not prevent a DROP. `advise` does not resolve views or search paths.
- The cost of a transaction was not measured. dbt itself was not run.

### External files
- Planning lists all files under a URL, whatever the WHERE clause says.
- Nothing has been run against Amazon's S3, or measured against any remote store. A task does not fetch its next file or row group ahead.
- Sixteen workers [load an unpartitioned table 9.1 times as fast as one](../docs/performance.md#loading), against a target of 12.
- Each core gets a fixed share of the files, so a slow worker delays a load until its tasks are run again elsewhere.
- A COPY to a URL writes no `name=value` folders, and EXPLAIN ANALYZE refuses it.
- The fuzzers, the simulation and `bench faults` use no external files. A view cannot read them.

### Iceberg
- [Verified files are not remembered](iceberg-buckets.md#what-is-left), so no file is skipped for its bucket, and a table that lies costs every job an attempt.
- Tables can only be read, created and appended to. [The other limits](../docs/iceberg.md#limits).
- Not tested: OAuth2 logins, any REST catalog but Iceberg's own test server,  tables of very many files, and writes under `bench faults`.
  A JDBC catalog in PostgreSQL was tried only by hand.

### Subpartitions, ranges and types
- The cost of joining a table with hundreds of [subpartitions](subpartitions.md) is not measured. EXPLAIN does not show the files that are skipped, and no system table lists the values.
- Dropping one day empties a second layout that covers it.
- The simulation and `bench faults` neither change columns nor provoke a [split of a growing range](growing-ranges.md).
- The fuzzers do not generate BYTEA, JSON, `string_agg` or covariances; fixed scripts compare them with PostgreSQL. [Their known differences](../docs/types.md).

### Limits and failures
- [Compaction](compaction.md#left-alone) merges only files that one worker holds, so it does little for small INSERTs into an unpartitioned table on a large cluster.
- SET or SPLIT PARTITION on a table whose second layout lags usually [empties the whole layout](storing-second-layouts.md#what-is-left). A key that
  becomes hot after a layout was built is noticed only at about 5% of the rows.
- The flood keeps every promise on eight cores, but its throughput there falls to 64% of the peak.
- A full scan of 600,000 rows of `system.jobs` takes 13 to 17 s, and workers of 1 GB refuse it for more than one short column.
- Stored bytes are checked against a user's limit only at commit. A worker that cannot write still shows as `up`.
- On a full and lossy link, `system.nodes` once showed a healthy catalog member as `down`.
- Cancelling a write to a million range partitions took 2.4 s to free the cluster.

### Security and upgrades
- All nodes share one certificate, and every machine has the authority's key.
- A key's fingerprint of a password is salted without the cluster's identity, so predictable keys allow guesses to be computed beforehand.
- `RollingUpgradeTest` upgrades from the same build, held at the older cluster version. [An upgrade from 9b87dbd5](cost-of-fixes.md) was run by hand.
- The index of a data file, exchange blocks, the `origin` file and `cluster.json` have no protobuf schemas.

### Tests
- The test command takes about seven and a half minutes on 32 cores, and [47 on 2](test-time.md).
- Two clusters with `--port 0` once chose the same port. That run compared with 9615486, which is older than the shared counter of ports and is the probable cause. This is not confirmed.
- Of six benchmarks started at once on six busy cores, one could not log in to its new cluster in time. The cause was not examined.
- Of the 27 planted bugs, the 24 of the fuzzers and the simulation are caught. The three for real clusters compile, but have not been run against the present code.
