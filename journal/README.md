# The journal

Each entry records one design decision: the problem, the options with their numbers, the choice, and the wrong guesses. This page lists
the entries by subject, and then [the open problems](#open-problems). [ARCHITECTURE.md](../ARCHITECTURE.md#terms) defines the system's
terms.

Language models wrote this system and this journal. Every author, developer, tester, reviewer or second reader in it is a model, working apart from the one whose work it checks, and no review here is a person's.

The entries also use these terms:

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
- [NUMERIC's arithmetic and binder](numeric-arithmetic.md). Each value has PostgreSQL's scale, so the binder chooses none.
- [The SQL front end](sql-front-end.md). Queries are parsed by a small ANTLR grammar, and analyzed and decorrelated on our own plan by one general algorithm.
- [The first front end](calcite.md). Calcite parsed and decorrelated queries without being told their types, and was removed after it had to be overruled in eight places.
- [Normalizing plans](normalizing.md). Pushdown and pruning run once, in a fixed order, and never evaluate a condition that can fail on rows it would not have seen.
- [Exact sums](exact-sum.md). SUM of DOUBLE is computed exactly and rounded once, so every plan gives the same bits.
- [More types](more-types.md). The binder writes the session's time zone into expressions, and an aggregate of several arguments gets them packed into one.
- [The order of a relation](relation-order.md). Each bound relation carries it, and collecting calls, windows and ON CONFLICT use it.

### Optimizer
- [Physical properties](properties.md). An operator requires one concrete routing and order, and a plan claims only the properties that were asked of it.
- [The search](search.md). Our own top-down memo keeps one plan for each group and requirement, within a budget that counts work. A clock only ends the rare search that takes too long all the same.
- [Partitioning an output for its readers](output-keys.md). An exchange that a write needs anyway routes by the keys that readers of such tables have wanted.
- [Choosing between logical plans](transformation-rules.md). Rules propose equivalent plans as groups of their own, and the naive plan is that of the plan chosen.
- [Plans for untuned jobs](untuned-plans.md). General rules halve the time of TPC-DS, and leave a fifth of its exchanges.
- [Joins on intervals](searched-joins.md). Every join can search the rows of one key, and ASOF is a window under such a join.
- [Keeping the search's choices](kept-choices.md). Estimates are rounded, so that a kept plan equals a fresh one.
- [Second layouts in the search](second-layout-search.md). Each layout is a memo group of its own, and one that lags is united with the rows it lacks, which alone move.
- [The plan checker](plan-checker.md). A second derivation of properties, which shares no reasoning with the search, must accept every plan.
- [The byte bound](byte-bound.md). Stages are measured before their rows move, and a stage starts only if the job is proven to stay within the naive plan's bytes.
- [Partial aggregates](partial-aggregate.md). A partial aggregate sends states only while they are provably smaller than the rows that they replace.
- [Run-time filters](run-time-filters.md). A join filters one input by a bitmap of the other's keys within a task, and only exact key ranges cross an exchange.
- [Reading real plans](plans.md). Estimates and costs were corrected by comparing them with the measured rows and times of 62 queries.
- [Iceberg's buckets and order](iceberg-buckets.md). Each bucket is an interval of a hash function, and every claim that a plan relies on is checked to the file's last row.
- [Rules that add operators](added-operators.md). A transformed plan gives way to the plain one where the byte bound cannot be proven.

### Execution
- [NUMERIC in vectors, keys and files](numeric-vectors.md). A vector has one scale until its rows differ, and the hash is the value modulo a prime.
- [Narrow vectors, lent arrays and shared runs](narrow-vectors.md). Whole numbers are 32-bit codes whose bounds replace overflow checks, and a consumer that keeps nothing lets its input reuse arrays.
- [Fewer passes in the streaming operators](streaming-passes.md). Windows work on lent pages, cheap branches are blended, and NUMERICs of mixed scales are computed at one.
- [Vectors](vector-forms.md). There are four physical forms of vector, with precompiled kernels that never see a NULL.
- [Real types](real-types.md). A type may be held as another, and the binder adds a key where equal values differ in their bytes.
- [Nested data](nested-data.md). An array is one order-preserving string, and every row function is one operator.
- [Recursion](recursion.md). Each round is a checked plan of its own, over rows that stay where they were made.
- [Keys](keys.md). The plan of a write checks them with ordinary operators, and the catalog publishes it only over the rows that it checked.
- [Random values](random-values.md). A function of the job and of the row's identity, so that a repeated task gives the same rows.
- [Functions in SQL](sql-functions.md). Stored as views, and inlined by the binder.
- [Changing the type of a column](column-types.md). One job writes every row again, in the layout that the table had.
- [Operators and memory](operators-and-memory.md). Operators pull batches, and spill when a reservation would exceed twice the memory that it leaves free.
- [Bounded memory](bounded-memory.md). Batches, expressions and rows are limited in bytes, so that no statement can exhaust a worker.
- [Rows in the cache](rows-in-the-cache.md). The roofline of aggregates, joins, sorts and exchanges, and what brought them nearer to it.
- [Packed rows](packed-rows.md). A row is packed once, into a page ordered by bucket, and aggregates, spilled joins and large sorts take one bucket at a time.
- [The hash table](hash-table.md). Keys of any types are packed into a few words, so one table serves all joins and aggregates without generated code.
- [Sorting](sort.md). Only the bits that vary in the keys are packed and radix-sorted, and merging uses the same sort.
- [Windows](window.md). One paged implementation serves partitions of any size, at a constant cost for each row of a sliding frame.
- [Operator speed](operator-speed.md). Aggregates reuse their tables and use buckets for nearly distinct keys, because allocation cost more than joins and sorts.
- [Workers' processor time](worker-cpu.md). Small workers promote objects at once and encode blocks more tightly, which saved about a quarter of their time.
- [Warming up the JVM](warm-up.md). Builds are trained into an ahead-of-time cache, and only large workers and coordinators use the optimizing compiler.
- [Groups on 260 machines](groups-on-260-machines.md). Ten times the jobs of cbe1aa43, with workers that are still compiling.
- [Earlier builds on one machine](earlier-runs-on-one-machine.md). The night against Spark and DuckDB, hot keys, little memory, a saturated link, whole nights and loading.
- [Earlier builds on many machines](earlier-runs-at-scale.md). An hour on 600 workers, 97 capped machines, and the failure on 1,000.
- [The target's mix on 260 machines](target-mix-on-260-machines.md). Slow machines collapsed under their callers' connections, and still set the tail.
- [Fewer slices on a small cluster](slices-on-small-clusters.md). A task and a file for each core cost small jobs more than their rows.
- [Pools, priorities and deadlines](pools.md). One tree of decaying service orders them all, and large jobs leave places to small ones.
- [Stealing tasks, and keeping finished work](kept-work.md). Idle holders take unstarted tasks, and a takeover adopts each task that it would send unchanged.
- [Functions beside DuckDB](functions.md). Lazy automata match regular expressions, and dates are parsed by a kernel.
- [The task scheduler](task-scheduler.md). Tasks yield at checkpoints in a fair order, places bound their memory, and a blocked task is noticed from outside.
- [Idle cores](idle-cores.md). A task that has far more rows than its neighbours sorts, gathers and writes on the cores that they have left.
- [Looking for the next large cost](flat-profile.md). Profiles of every process found no single large cost, and a longer training saved about a tenth of the workers' time.

### Network
- [Exchanges](exchange.md). A task's output stays on its worker until the next stage pulls it.
- [Exchanges of packed rows](bucketed-exchange.md). A row is packed once into a bucket, coded as hard as its link needs, and written at most once.
- [Fingerprints first](fingerprints-first.md). A search for duplicates fetches hashes of the keys, and then only the rows whose hashes repeat.
- [Fewer bytes, and fuller links](fewer-bytes.md). Light coding on free links, sorted outputs, splits that fit memory, and links shared by pool and user.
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
- [One encoding for tables, spills and the wire](page-encoding.md). Pages with four levels of effort replace Parquet for stored tables, which take 59% of the bytes.
- [Scans and writes: removing passes](scans-and-writes.md). One frame for a page, and checks on codes, halve their processor time. The goal was a quarter.
- [Checking the engine's fast paths](checking-the-fast-paths.md): a page that could not be read, and two faults of widening.
- [The first file format](file-format.md). Tables were standard Parquet, written and read by our own code, and such files are still read.
- [The cost of scans](scan-cost.md). Scans reuse their arrays, and do not cache decoded pages.
- [Compaction](compaction.md). One holder merges at least four runs, so that each at least doubles, and the table keeps its versions.
- [Goals of a table](table-goals.md). COMPACT records on the table what must be erased, and ordinary background compactions work that off.
- [A table's history](table-history.md). Kept versions are packed outside the heap, and each holds only the files that left the table after it.
- [Patching the outputs of jobs that recur](patched-outputs.md). A table records its plan and its inputs' versions, and only changed keys or days are computed again.
- [Backups of a whole cluster](cluster-backups.md). Workers copy stored files as they are, and a running cluster takes them over in one command.
- [Lasting ids](object-ids.md). A directory maps names to ids, and views, grants, pins and copies hold the ids. A write still goes to what its name means at the commit.
- [Closed by default](closed-by-default.md). A new cluster lets nobody take names in `public`, and gives each user a schema instead.
- [Deletion vectors](deletion-vectors.md). A change rewrites no file. Deleted rows are listed in a small file beside each run, and the changes of one table are serial.
- [Replicating outputs](copies.md). A stage's small files are sent and synced together, and replicated tables spread from worker to worker.
- [Computed and streamed copies](computed-copies.md). On a slow link, holders of the inputs repeat a task, and keep its files only if their digests equal the writer's.
- [Disks](disks.md). Each disk reads ahead into the page cache in large requests, and a worker gives up one of several that fails.
- [Twelve machines with hard disks](twelve-hard-disks.md). What a round takes beyond memory, with capped disks and capped links.
- [Third replicas](third-copies.md). A job is published at two replicas, and the third waits for spare network capacity for up to an hour.
- [Import and export](transfers.md). Rows travel as bytes or column blocks that workers parse and format, so the coordinator touches no values.
- [Real object stores](object-stores.md). Expiring signatures fence MinIO, folders are pruned before they are listed, and scans read ahead.
- [Reading CSV as people save it](csv-intake.md). Each file's layout follows from its start, inference only counts, and a doubt is an error that names its option.
- [Publishing outside only goes forward](publishing-goes-forward.md). A single file is retried or left in doubt, and written again only on proof; no Iceberg table is created by a request that could arrive late.
- [The Parquet that leaves the cluster](portable-parquet.md). It has a writer of its own, with only the encodings that old readers know.
- [Reading external files](external-files.md). Files are a table that exists for one attempt, pinned by version, and a cut in CSV is proven by the range before it.
- [Locations and external output](external-output.md). Tasks leave their files unpublished, and the coordinator publishes one run of each between two markers.
- [Iceberg's catalogs and commits](iceberg-catalogs.md). A catalog belongs to a location, and a commit names its job so that it happens once.
- [Readings of a CSV file](csv-readings.md). Only options and evidence rule one out.
- [Verified backups](verified-backups.md). Each reads back what it needs, and a folder belongs to one cluster.

### Catalog
- [Publishing](publish.md). One log entry switches a table and ends its job, and every command can safely be sent twice.
- [Storing second layouts](storing-second-layouts.md). A layout records which of its table's files it does not cover, so INSERTs never wait for it, and it is emptied when it cannot be kept true.
- [Key claims](key-claims.md). A key is claimed before its work starts, keeps its replies, and covers the parts of a batch.
- [Job keys](job-keys.md). A key stands for a digest of its statement and data, and expires only when a majority of clocks agree.
- [Job history](job-history.md). Two days of jobs are kept as compressed, immutable blocks in the catalog's heap.
- [Rejoining](rejoin.md). A restarted member invalidates its past with a higher term and catches up before it votes, because its disk may be old.
- [Restarting while another member is down](member-exclusion.md). Members first promise each other to commit nothing with the absent one.
- [Deadlines and progress](progress-deadlines.md). A call's deadline starts again while its bytes move.
- [Faults on real members](catalog-faults.md). Members run as processes under pauses, kills and damaged files, because the models have no Ratis in them.
- [Write errors](write-errors.md). After a failed write, a member restarts Raft and rejoins as if its process had restarted.
- [Schemas](schemas.md). The catalog's records are bound to protobuf messages by reflection, so no Java name is stored or sent.
- [Cluster versions](versions.md). A version in the log, which the operator raises, keeps newer commands out until every node is upgraded.
- [One release at a time](one-release-at-a-time.md). Rolling upgrades are withdrawn; members copy their folders, one command migrates, and recorded clusters are the test.
- [Safe defaults of nodes](safe-defaults-of-nodes.md). A Unix socket, shared kernels, time zone rules, encrypted credentials, and logs without values.
- [Transactions](transactions.md). Private copies of tables' metadata, swapped in by one command, with no locks. What a job key means in a transaction.
- [Names and views](names-and-views.md). A name stays one string, a statement is parsed again under a search path, and a view is its text with what its names meant.
- [Fair eviction](fair-eviction.md). Which history gives way, and when.

### Running jobs
- [Admission](admission.md). Two jobs run for each worker core, users take turns, and refusals share log entries so that a flood stays cheap.
- [Retries](job-retry.md). Each way in which an attempt can end has its own retry policy, and older jobs win races for a table.
- [Background jobs](background-jobs.md). Maintenance runs as ordinary statements of the user `system`, which bypass admission and are limited instead.
- [Choosing second layouts](choosing-layouts.md). A layout is built once the measured exchanges that it would have removed add up to its cost.
- [Stored joins](stored-joins.md). A layout can hold a join of two tables. It is read only at the versions that it was built from, and the naive plan still runs the join.
- [Jobs that kill nodes](poison-jobs.md). A job that was running at repeated deaths is run in isolation from other such jobs, and is then failed.
- [Failure detection](membership.md). A node is dead after six seconds in which no reachable coordinator has heard from it.
- [Placement that follows the data](placement-groups.md). Tables that are used together share a few copysets, as many as their bytes call for. The group is a value in each table's slices.
- [Splits](splits.md). Stages are cut into about a second's work, which any holder can take and a takeover can keep.
- [Cutting splits](cutting-splits.md). Large tasks are cut by rows, by keys that every holder finds in the same file, or by finer hashes.
- [Spreading lost work](spreading-work.md). A missing worker's share moves along a chain of copysets, to a different worker for each attempt.
- [The control plane's cost](control-plane.md). A job costs the catalog one read and two commands, and coordinators do not cache tables.
- [Scattered copysets](scattered-copysets.md). Only third members are scattered, so a machine is rebuilt over 48 links and files at two copies are as safe as before.
- [Lists of files outside the heap](paged-file-lists.md). Long lists are paged to a scratch file, and repair finds a worker's files by an index.
- [The first runs on many machines](many-workers.md). Compilers, calls and speculative tasks limited a hundred small workers, and each of them was reduced.
- [A rack outage](rack-outage.md). A worker that returns gets its former places back, and a connection that was cut is closed even if nobody waits on it.
- [Partial partitions](partial-partitions.md). A live worker that two attempts could not reach is left out of later attempts for a while.
- [The launcher](launcher.md). `./stowage` builds into immutable folders, and a cluster can be bootstrapped only by a permission that expires.

### Clients
- [PostgreSQL's catalogs](pg-catalog.md). A small interpreter on the coordinator answers clients' queries of `pg_catalog`, with the parser and kernels of jobs.
- [The PostgreSQL protocol](gateway.md). We implement the server's half ourselves, with a thread for each session and blocking sockets.
- [Running a night again](night-reruns.md). The job history is a night's memory, and a job that runs again takes along whatever makes its table anew.
- [The console and the job API](console.md). HTTP jobs are ordinary sessions, and the console only sends them SQL, so rights and limits are decided in one place.
- [Seeing what a job does](job-visibility.md). Every operator of every job is timed, and plans and progress stay in the coordinators' memory and out of the catalog.
- [Users and rights](users-and-rights.md). The catalog checks rights within the three calls that a job already makes.
- [Limits for each user](user-limits.md). Job keys, temporary bytes and stored bytes are limited for each user.
- [Limits on clients](client-limits.md). A user's sessions may hold only as much memory as then remains free, and a cancellation works even if the client has stopped reading.
- [TLS](tls.md). Nodes use mutual TLS through BoringSSL with one shared certificate, and a challenge and response on loopback.
- [Declared batches](declared-batches.md). The client says where a batch ends.
- [Nights in turn](nights-in-turn.md). A mended night may read nothing that a later one has written.
- [Receipts for nights](night-receipts.md). A done job is judged by what the catalog recorded.

### Testing
- [Fuzzing SQL](sql-fuzzing.md). Random queries that have exactly one answer are compared with PostgreSQL, and shrunk through the choices that generated them.
- [Fuzzing layouts](differential-fuzzing.md). Random jobs on random layouts run under every planner, and every operator's claimed properties are checked against its rows.
- [Comparing with PostgreSQL](postgresql.md). Functions and types were compared with a running PostgreSQL, and constants are folded by the workers' own kernels.
- [Simulation](simulation.md). Unmodified nodes run on one thread with simulated time, networks and disks, so that a seed repeats a whole run.
- [Testing second layouts](testing-second-layouts.md). All three randomized tests change second layouts while other statements run, and count that those layouts were read.
- [Faults on real processes](fault-testing.md). Clients record everything that they send and receive, and a separate checker compares the record with each promise.
- [Power cuts](power-cuts.md). Durability was checked on separate machines whose power cuts drop unsynced writes.
- [The long runs](long-runs.md). The simulation, the fault tests, the fuzzers and the planted bugs, on the fixed code.
- [What the fixes cost](cost-of-fixes.md). The night before and after the fixes of bugs, and an upgrade between the two builds.
- [The audit of the promises of 9b87dbd5](promises-audit.md). Which of them held at that commit, and where its documents promised less.
- [Where the documents promised less](weaker-promises.md). Each weaker promise is kept, shown to be impossible, or listed as an open bug.
- [The final audit](final-audit.md). The promises and the changed tests were compared with those from before the fixes, and the documents with the code.
- [The fault tests that changed for version 6](changed-fault-tests.md). A model that wrote none of them says whether each is as strict as before.
- [The outside check](outside-check.md). Models that had not written the code checked the promises with clients of their own, and reviewed every changed fault test.
- [The test command's time](test-time.md). Modules and test classes run in parallel JVMs, one for every 4 cores and 12 GB.

### Maintenance
- [Readability](readability.md). Comments were rewritten and classes renamed in the field's own terms, and a model that had not seen the code then tried the documents.

### Benchmarks
- [The freight workload](freight-workload.md). Every system generates the same tables from SQL, and runs 40 job templates that reuse all, some or none of their layouts.
- [Spark and DuckDB](peers.md). The other systems are tuned, and take turns with Stowage on the same cores and the same jobs.
- [The scoreboard](scoreboard.md). Seven fixed benchmarks measure any build until its last third copy, and each large change adds its rows.
- [Measuring whole nights](whole-nights.md). Rounds are checked by checksum and dropped one at a time, so that background jobs are counted and outputs do not inflate the disk budget.
- [The baseline](baseline.md). The first commit that ran the whole night is tagged, and later versions are measured against it.

## Bugs
Each entry says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. Some older ones name tests that have since been renamed, or removed with rolling upgrades or other code.
[The promise check](promise-check.md) records the runs that look for more.

### Found at d6fb2cd8 or since
- [`access-backup-through-link-lands-in-granted-location`](bugs/access-backup-through-link-lands-in-granted-location.md). A symbolic link led a backup into a granted location.
- [`access-check-error-quotes-hidden-value`](bugs/access-check-error-quotes-hidden-value.md). An error within a CHECK quoted a stored value to a user who may only UPDATE.
- [`access-clone-settles-for-taken-name`](bugs/access-clone-settles-for-taken-name.md). A superuser's clone settled for a name that a user had taken.
- [`access-clones-in-transaction-escape-stored-bytes-limit`](bugs/access-clones-in-transaction-escape-stored-bytes-limit.md). Clones in one transaction escaped max_stored_bytes.
- [`access-dropped-user-reads-on-through-portal`](bugs/access-dropped-user-reads-on-through-portal.md). A dropped user read on through a driver's cursor.
- [`access-earlier-users-keep-taking-names`](bugs/access-earlier-users-keep-taking-names.md). The earlier users of an upgraded cluster can still take each other's names (open).
- [`access-erased-values-stay-in-catalog`](bugs/access-erased-values-stay-in-catalog.md). Erased values stayed in the catalog, and nothing said so.
- [`access-erasure-misses-private-clone`](bugs/access-erasure-misses-private-clone.md). An erasure named no temporary or uncommitted clone.
- [`access-grant-opens-history`](bugs/access-grant-opens-history.md). A GRANT opened what had been removed before it.
- [`access-logout-keeps-token`](bugs/access-logout-keeps-token.md). Logging out did not end the token.
- [`access-one-user-evicts-all-history`](bugs/access-one-user-evicts-all-history.md). One user could evict everybody's history.
- [`access-open-purge-destroys-anothers-table`](bugs/access-open-purge-destroys-anothers-table.md). An open PURGE destroyed another user's table.
- [`access-qualified-call-skips-execute`](bugs/access-qualified-call-skips-execute.md). `pg_catalog.f()` called a function without EXECUTE.
- [`access-recursive-with-reads-closed-table`](bugs/access-recursive-with-reads-closed-table.md). A recursive WITH query read a table that its user may not read.
- [`access-repeat-explains-revoked-location`](bugs/access-repeat-explains-revoked-location.md). A keyed EXPLAIN of files was repeated after a REVOKE on their location.
- [`access-repeat-gets-revoked-and-erased-rows`](bugs/access-repeat-gets-revoked-and-erased-rows.md). A repeated query got rows that had been revoked or erased.
- [`access-repeat-reads-revoked-location`](bugs/access-repeat-reads-revoked-location.md). A keyed query's repeat got the rows of a location after a REVOKE.
- [`access-retention-escapes-stored-bytes-limit`](bugs/access-retention-escapes-stored-bytes-limit.md). A retention kept any multiple of `max_stored_bytes`.
- [`access-star-reads-rows-without-select`](bugs/access-star-reads-rows-without-select.md). `to_json(t.*)` read rows with only UPDATE or DELETE.
- [`access-undrop-forgets-revoke-sent-with-drop`](bugs/access-undrop-forgets-revoke-sent-with-drop.md). A REVOKE or an OWNER TO was lost with a DROP in its transaction.
- [`access-undrop-undoes-revoke-in-renamed-schema`](bugs/access-undrop-undoes-revoke-in-renamed-schema.md). UNDROP undid a REVOKE that was made under another name of the schema.
- [`access-undrop-undoes-revoke-on-all-tables`](bugs/access-undrop-undoes-revoke-on-all-tables.md). UNDROP undid a REVOKE on ALL TABLES.
- [`access-upgraded-cluster-stays-open`](bugs/access-upgraded-cluster-stays-open.md). An upgraded cluster stayed open to every user (open for its earlier users).
- [`backup-broken-off-restore-refuses-to-run-again`](bugs/backup-broken-off-restore-refuses-to-run-again.md). A restore that broke off was refused once the folder had a newer backup.
- [`backup-cancelled-job-runs-after-restore`](bugs/backup-cancelled-job-runs-after-restore.md). A cancelled job ran again after a catalog restore.
- [`backup-catalog-replaces-symbolic-link`](bugs/backup-catalog-replaces-symbolic-link.md). `catalog backup` replaced a symbolic link.
- [`backup-damaged-file-never-sent-again`](bugs/backup-damaged-file-never-sent-again.md). One damaged byte in a backup folder spoiled every later backup.
- [`backup-failed-restore-stops-all-deletion`](bugs/backup-failed-restore-stops-all-deletion.md). A restore that had failed stopped all deletion.
- [`backup-fails-while-leaders-disk-is-full`](bugs/backup-fails-while-leaders-disk-is-full.md). Backups failed while the leader's disk was full.
- [`backup-fallen-leader-leaves-nameless-pin`](bugs/backup-fallen-leader-leaves-nameless-pin.md). A leader that died as a backup began left a pin for good.
- [`backup-full-folder-never-recovers`](bugs/backup-full-folder-never-recovers.md). A full backup folder never recovered.
- [`backup-keep-deletes-another-clusters-backups`](bugs/backup-keep-deletes-another-clusters-backups.md). `--keep` deleted another cluster's backups.
- [`backup-late-deletion-breaks-next-backup`](bugs/backup-late-deletion-breaks-next-backup.md). A late deletion of `--keep` struck the next backup's files.
- [`backup-older-backups-not-checked`](bugs/backup-older-backups-not-checked.md). Damage to a file that only older backups need was not noticed.
- [`backup-restore-drops-location-of-same-name`](bugs/backup-restore-drops-location-of-same-name.md). A restore silently left out a location.
- [`backup-restore-fails-for-one-full-worker`](bugs/backup-restore-fails-for-one-full-worker.md). A restore failed for one full worker of four.
- [`backup-restore-forgets-other-folders`](bugs/backup-restore-forgets-other-folders.md). A restored cluster forgot its source's other folders.
- [`backup-restore-gives-running-job-anothers-outcome`](bugs/backup-restore-gives-running-job-anothers-outcome.md). A job that ran as a restore ended got a restored job's outcome.
- [`backup-restore-gives-user-a-dropped-users-keys`](bugs/backup-restore-gives-user-a-dropped-users-keys.md). A restored user gets the keys of a user who was dropped before the restore (open).
- [`backup-restore-gives-user-anothers-keys`](bugs/backup-restore-gives-user-anothers-keys.md). A user from before a restore shared a restored user's job keys.
- [`backup-restore-names-no-damaged-file`](bugs/backup-restore-names-no-damaged-file.md). A restore did not name the damaged file that stopped it.
- [`backup-restored-catalog-forgets-backups-name`](bugs/backup-restored-catalog-forgets-backups-name.md). A named catalog backup lost its name when it was restored.
- [`backup-restored-cluster-refused-its-folder`](bugs/backup-restored-cluster-refused-its-folder.md). A restored cluster was refused its folder.
- [`backup-two-to-one-file-share-draft`](bugs/backup-two-to-one-file-share-draft.md). Two backups of the catalog to one file shared a draft.
- [`backup-wrong-clock-makes-old-backup-latest`](bugs/backup-wrong-clock-makes-old-backup-latest.md). A wrong clock made an old backup the latest.
- [`client-prepared-timestamp-is-cut-to-date`](bugs/client-prepared-timestamp-is-cut-to-date.md). A prepared statement's TIMESTAMP was cut to a DATE.
- [`command-released-demo-crashes`](bugs/command-released-demo-crashes.md). `stowage demo` crashed in an unpacked release.
- [`csv-bad-lines-of-replaced-file-lost`](bugs/csv-bad-lines-of-replaced-file-lost.md). The bad lines of a replaced file were lost.
- [`csv-clean-rows-refused-as-totals`](bugs/csv-clean-rows-refused-as-totals.md). Clean files of small numbers with both signs were refused for subtotals.
- [`csv-code-loses-underscore`](bugs/csv-code-loses-underscore.md). The code `1001_2` became 10012.
- [`csv-codes-become-numbers-or-dates`](bugs/csv-codes-become-numbers-or-dates.md). Lists, versions and latitudes were changed.
- [`csv-copy-folder-delimiter-not-found`](bugs/csv-copy-folder-delimiter-not-found.md). A folder that COPY wrote with semicolons was one column.
- [`csv-date-order-ignored-without-separators`](bugs/csv-date-order-ignored-without-separators.md). `date_order` was ignored for dates without separators.
- [`csv-date-order-ignored`](bugs/csv-date-order-ignored.md). `date_order` was ignored for dots and names of months.
- [`csv-first-row-with-code-taken-for-header`](bugs/csv-first-row-with-code-taken-for-header.md). A first row with a code was taken for a possible header.
- [`csv-header-taken-for-title`](bugs/csv-header-taken-for-title.md). A header was passed over as a title.
- [`csv-headers-and-totals-misread-as-rows`](bugs/csv-headers-and-totals-misread-as-rows.md). Totals above or among the rows, and a repeated header, were rows.
- [`csv-joined-header-with-one-quote-read-as-row`](bugs/csv-joined-header-with-one-quote-read-as-row.md). A repeated header with one more quote was read as a row.
- [`csv-labelled-last-total-doubles-sum`](bugs/csv-labelled-last-total-doubles-sum.md). A last row such as `Total 2026` doubled every sum.
- [`csv-late-decimal-comma-read-as-thousands`](bugs/csv-late-decimal-comma-read-as-thousands.md). `1,250` below the sample was read as 1250.
- [`csv-letters-and-versions-lose-their-text`](bugs/csv-letters-and-versions-lose-their-text.md). The code `F` became false.
- [`csv-order-lines-refused-as-totals`](bugs/csv-order-lines-refused-as-totals.md). Order lines were refused as having totals.
- [`csv-own-file-loses-row-equal-to-quoted-header`](bugs/csv-own-file-loses-row-equal-to-quoted-header.md). A row that equalled a header of only quoted names was dropped.
- [`csv-padding-and-day-numbers-kept`](bugs/csv-padding-and-day-numbers-kept.md). Padded CSV text keeps its spaces.
- [`csv-row-equal-to-short-header-dropped`](bugs/csv-row-equal-to-short-header-dropped.md). Rows that equalled a header of single letters were dropped.
- [`csv-rows-below-header-miscounted`](bugs/csv-rows-below-header-miscounted.md). `skip_after_header` and `header => true` dropped a row of data.
- [`csv-small-total-read-as-row`](bugs/csv-small-total-read-as-row.md). A total of two small numbers under an unknown label is read as a row.
- [`csv-text-row-equal-to-header-dropped`](bugs/csv-text-row-equal-to-header-dropped.md). A row of text that equalled its header was dropped.
- [`csv-third-row-taken-for-total`](bugs/csv-third-row-taken-for-total.md). The third of some numbered rows was taken for a total.
- [`csv-thousands-read-as-fraction-between-commas`](bugs/csv-thousands-read-as-fraction-between-commas.md). Between commas, 1.250 was a fraction beside decimal commas.
- [`csv-title-taken-for-header`](bugs/csv-title-taken-for-header.md). A title as wide as the table became its header.
- [`csv-total-beside-averages-doubles-sum`](bugs/csv-total-beside-averages-doubles-sum.md). A total beside averages, or of terms that cancel, was read as a row.
- [`engine-copy-of-long-rows-fills-heap`](bugs/engine-copy-of-long-rows-fills-heap.md). A small worker ran out of memory in a COPY of long rows beside a spill.
- [`engine-ended-sorts-fill-heap`](bugs/engine-ended-sorts-fill-heap.md). Sorts that had ended filled the heap.
- [`engine-merge-of-dictionaries-fills-heap`](bugs/engine-merge-of-dictionaries-fills-heap.md). A merge of many files filled the heap with their dictionaries.
- [`engine-sorts-and-samples-not-reserved`](bugs/engine-sorts-and-samples-not-reserved.md). A sort and an aggregate used memory that they had not reserved.
- [`engine-wide-duplicates-fill-heap`](bugs/engine-wide-duplicates-fill-heap.md). Wide duplicates filled the heap.
- [`external-append-changes-floats`](bugs/external-append-changes-floats.md). `import --append` cut the digits of Parquet's floats.
- [`external-copy-onto-folder-in-doubt`](bugs/external-copy-onto-folder-in-doubt.md). A COPY to a folder's name ended in doubt.
- [`external-copy-with-other-ending-doubles-rows`](bugs/external-copy-with-other-ending-doubles-rows.md). A file's copy with an unusual ending doubled its rows.
- [`external-copy-without-overwrite-fails-but-publishes`](bugs/external-copy-without-overwrite-fails-but-publishes.md). A COPY with OVERWRITE false failed, and yet published.
- [`external-cut-off-answer-taken-for-success`](bugs/external-cut-off-answer-taken-for-success.md). An S3 answer that broke off counted as a success.
- [`external-double-slash-names-another-object`](bugs/external-double-slash-names-another-object.md). Two slashes in an S3 key became one.
- [`external-empty-page-hides-delta-log`](bugs/external-empty-page-hides-delta-log.md). An empty page hid a Delta Lake table's log.
- [`external-file-without-overwrite-appears-twice`](bugs/external-file-without-overwrite-appears-twice.md). With OVERWRITE false, a file could appear twice.
- [`external-held-deletion-strikes-later-marker`](bugs/external-held-deletion-strikes-later-marker.md). A deletion that MinIO holds can strike a later marker.
- [`external-json-key-like-folder-reads-null`](bugs/external-json-key-like-folder-reads-null.md). A key that resembled a folder's column was NULL.
- [`external-json-late-key-overwrites-another`](bugs/external-json-late-key-overwrites-another.md). A late key `T` overwrote the column `t`.
- [`external-json-late-key-refused`](bugs/external-json-late-key-refused.md). A late key failed a valid query.
- [`external-location-with-two-slashes-opens-another-folder`](bugs/external-location-with-two-slashes-opens-another-folder.md). A location with two slashes opened the folder with one.
- [`external-parquet-times-ignore-session-zone`](bugs/external-parquet-times-ignore-session-zone.md). Parquet's times were converted in UTC.
- [`external-replanned-query-never-runs-prepared`](bugs/external-replanned-query-never-runs-prepared.md). A prepared query of JSON Lines failed at every try.
- [`external-s3-listing-never-ends`](bugs/external-s3-listing-never-ends.md). Listing many folders with unlike names never ended.
- [`external-single-file-in-doubt-for-good`](bugs/external-single-file-in-doubt-for-good.md). A refused COPY to one file ended in doubt.
- [`files-append-rounds-parquet-values`](bugs/files-append-rounds-parquet-values.md). `import --append` rounded Parquet's fractions.
- [`files-bracketed-folder-reads-another`](bugs/files-bracketed-folder-reads-another.md). The folder `run[1]` was taken for a glob.
- [`files-copy-replaces-foreign-file-unasked`](bugs/files-copy-replaces-foreign-file-unasked.md). `OVERWRITE false` was ignored for a single file.
- [`files-export-pads-char`](bugs/files-export-pads-char.md). An export by the client padded a CHAR(n).
- [`files-folder-values-lose-their-text`](bugs/files-folder-values-lose-their-text.md). The folders `prefix=+49` and `release=1.10` gave numbers.
- [`files-leads-of-d6fb2cd8`](bugs/files-leads-of-d6fb2cd8.md). Leads about files.
- [`files-overlapping-exports-publish-half-a-file`](bugs/files-overlapping-exports-publish-half-a-file.md). An export published the unfinished file of another.
- [`files-times-ignore-session-zone`](bugs/files-times-ignore-session-zone.md). Times in files ignored the session's zone.
- [`files-underscore-name-silently-skipped`](bugs/files-underscore-name-silently-skipped.md). `_late.csv` was silently left out.
- [`history-as-of-reads-namesake-on-path`](bugs/history-as-of-reads-namesake-on-path.md). AS OF read a namesake further down the search path.
- [`history-brief-full-disk-ends-undrop`](bugs/history-brief-full-disk-ends-undrop.md). A disk that was full for seconds ended UNDROP.
- [`history-column-that-restore-removed-passes-for-another`](bugs/history-column-that-restore-removed-passes-for-another.md). A column that RESTORE removed passed for a later one.
- [`history-drop-if-exists-purges-earlier-table`](bugs/history-drop-if-exists-purges-earlier-table.md). DROP TABLE IF EXISTS ... PURGE purged earlier tables.
- [`history-erasure-after-restore-names-no-backup`](bugs/history-erasure-after-restore-names-no-backup.md). After a restore, an erasure named no backup folder.
- [`history-erasure-misses-backup-of-source`](bugs/history-erasure-misses-backup-of-source.md). An erasure did not name the backup of a clone's source.
- [`history-evicted-for-anothers-temporary-files`](bugs/history-evicted-for-anothers-temporary-files.md). History was evicted for another session's temporary files.
- [`history-evicted-for-update-that-fails`](bugs/history-evicted-for-update-that-fails.md). History was evicted for a write that failed anyway.
- [`history-evicted-in-vain-beside-open-cursor`](bugs/history-evicted-in-vain-beside-open-cursor.md). History is evicted in vain beside another session's cursor (open).
- [`history-forgotten-name-means-namesake`](bugs/history-forgotten-name-means-namesake.md). AS OF a time read a namesake of a table that the catalog had forgotten.
- [`history-former-owner-pays-for-kept-files`](bugs/history-former-owner-pays-for-kept-files.md). A former owner paid for kept files.
- [`history-gives-no-room-to-copy-or-delete`](bugs/history-gives-no-room-to-copy-or-delete.md). A COPY's input and a DELETE get no room from history (open).
- [`history-gives-no-room-to-job`](bugs/history-gives-no-room-to-job.md). History gave no room to a short job, and all of it to a long one that could not fit.
- [`history-huge-change-holds-up-catalog`](bugs/history-huge-change-holds-up-catalog.md). A change of a table of very many files holds up the whole catalog (open).
- [`history-late-packets-backdate-versions`](bugs/history-late-packets-backdate-versions.md). Late packets backdated versions.
- [`history-leads-of-d6fb2cd8`](bugs/history-leads-of-d6fb2cd8.md). Leads about backups, history and upgrades.
- [`history-listing-is-of-another-moment`](bugs/history-listing-is-of-another-moment.md). `system.table_history` was of another moment than the rows beside it.
- [`history-one-wrong-clock-misdates-versions`](bugs/history-one-wrong-clock-misdates-versions.md). One wrong clock misdated versions.
- [`history-open-drops-fill-catalog`](bugs/history-open-drops-fill-catalog.md). Open transactions that had dropped tables filled the catalog's heap.
- [`history-pending-erasure-ends-later-versions`](bugs/history-pending-erasure-ends-later-versions.md). An unfinished erasure ended later versions.
- [`history-purge-after-drop-in-transaction-does-nothing`](bugs/history-purge-after-drop-in-transaction-does-nothing.md). PURGE TABLE missed its own transaction's DROP.
- [`history-purge-after-rename-and-drop-does-nothing`](bugs/history-purge-after-rename-and-drop-does-nothing.md). PURGE TABLE missed a table that one transaction had renamed and dropped.
- [`history-restore-leaves-view-on-other-column`](bugs/history-restore-leaves-view-on-other-column.md). RESTORE left a view on another column.
- [`history-restore-shows-dropped-column`](bugs/history-restore-shows-dropped-column.md). After a RESTORE, a view of a later column showed its dropped namesake.
- [`history-retention-set-with-drop-is-ignored`](bugs/history-retention-set-with-drop-is-ignored.md). A retention or an erasure was lost with a DROP in its transaction.
- [`history-revoke-after-drop-conflicts-with-nobody`](bugs/history-revoke-after-drop-conflicts-with-nobody.md). A transaction conflicted with its own REVOKE on ALL TABLES.
- [`history-stale-undrop-loses-confirmed-rows`](bugs/history-stale-undrop-loses-confirmed-rows.md). A stale UNDROP lost confirmed rows.
- [`history-undrop-transaction-skips-retention-and-erasure`](bugs/history-undrop-transaction-skips-retention-and-erasure.md). A retention or an erasure was lost with an UNDROP in its transaction.
- [`history-version-without-data-reads-empty`](bugs/history-version-without-data-reads-empty.md). A materialized view's earlier version WITH NO DATA read as empty.
- [`iceberg-cast-keeps-overlong-text`](bugs/iceberg-cast-keeps-overlong-text.md). A cast did not cut the longer text of another engine.
- [`iceberg-column-loses-declared-limit`](bugs/iceberg-column-loses-declared-limit.md). An Iceberg column lost its declared limit.
- [`iceberg-cut-list-without-evidence`](bugs/iceberg-cut-list-without-evidence.md). A manifest list that is cut between two blocks goes unnoticed if nothing counts its files.
- [`iceberg-cut-off-manifest-loses-rows`](bugs/iceberg-cut-off-manifest-loses-rows.md). A manifest that was cut off read as empty.
- [`iceberg-expired-token-fails-commit`](bugs/iceberg-expired-token-fails-commit.md). A token that expired during a commit failed the job.
- [`iceberg-failed-batch-keeps-earlier-rows`](bugs/iceberg-failed-batch-keeps-earlier-rows.md). A failed batch kept rows in Iceberg, under a definite error.
- [`iceberg-filter-sees-deleted-rows`](bugs/iceberg-filter-sees-deleted-rows.md). A condition saw rows that an equality delete had removed.
- [`iceberg-gateway-404-taken-for-drop`](bugs/iceberg-gateway-404-taken-for-drop.md). A gateway's 404 was taken for a dropped table.
- [`iceberg-held-commit-lands-after-two-replacements`](bugs/iceberg-held-commit-lands-after-two-replacements.md). A held commit to an empty Iceberg table lands after two replacements (open).
- [`iceberg-late-commit-names-deleted-files`](bugs/iceberg-late-commit-names-deleted-files.md). A late commit named deleted files.
- [`iceberg-lazy-snapshots-fail-every-insert`](bugs/iceberg-lazy-snapshots-fail-every-insert.md). Lazily loaded snapshots failed every INSERT.
- [`iceberg-moved-table-refused-as-cut-off`](bugs/iceberg-moved-table-refused-as-cut-off.md). A moved Iceberg table was refused as cut off.
- [`iceberg-night-misses-changed-columns`](bugs/iceberg-night-misses-changed-columns.md). A night stayed done after an Iceberg table's columns had changed.
- [`iceberg-read-only-catalog-job-never-ends`](bugs/iceberg-read-only-catalog-job-never-ends.md). A write to a read-only catalog never ended.
- [`iceberg-redirected-commit-confirmed-but-lost`](bugs/iceberg-redirected-commit-confirmed-but-lost.md). A redirected commit was confirmed and lost.
- [`iceberg-refused-create-in-doubt-for-good`](bugs/iceberg-refused-create-in-doubt-for-good.md). CREATE TABLE ends in doubt if a 504 is followed by a refusal.
- [`iceberg-renamed-nested-field-reads-null`](bugs/iceberg-renamed-nested-field-reads-null.md). A renamed field of a struct was NULL.
- [`iceberg-renamed-new-table-destroyed`](bugs/iceberg-renamed-new-table-destroyed.md). A new table that was renamed lost its metadata.
- [`iceberg-replaced-table-gets-old-columns`](bugs/iceberg-replaced-table-gets-old-columns.md). An INSERT went into a table that had been replaced with other columns.
- [`iceberg-replaced-table-leaves-job-in-doubt`](bugs/iceberg-replaced-table-leaves-job-in-doubt.md). REPLACE TABLE left an INSERT in doubt, or got its rows after the job had ended.
- [`iceberg-silent-jdbc-catalog-hangs-commit`](bugs/iceberg-silent-jdbc-catalog-hangs-commit.md). A silent JDBC catalog held a commit for ever.
- [`job-cursor-fails-after-rolling-restart`](bugs/job-cursor-fails-after-rolling-restart.md). An open cursor failed after the workers had restarted one at a time.
- [`job-cursor-fails-after-workers-are-replaced`](bugs/job-cursor-fails-after-workers-are-replaced.md). An open cursor failed after its workers had been replaced.
- [`job-cursor-fails-for-lost-second-layout`](bugs/job-cursor-fails-for-lost-second-layout.md). An open cursor failed for the loss of a second layout.
- [`job-cursors-wait-out-outage-in-turn`](bugs/job-cursors-wait-out-outage-in-turn.md). COMMIT waited a minute for each open cursor while the catalog was down.
- [`job-first-stage-slow-beside-endless-jobs`](bugs/job-first-stage-slow-beside-endless-jobs.md). A first stage got less than its share beside endless jobs (partly open).
- [`job-idle-suspect-keeps-others-waiting`](bugs/job-idle-suspect-keeps-others-waiting.md). A suspect query with an idle cursor kept all other suspects waiting.
- [`job-late-bid-isolates-suspect-again`](bugs/job-late-bid-isolates-suspect-again.md). A late message kept every suspect job waiting for an idle cursor.
- [`job-late-copies-miss-replica-bytes`](bugs/job-late-copies-miss-replica-bytes.md). `replica_bytes` misses a computed copy that is sent after all (K60, open).
- [`job-regroup-fails-inside-after-plain-index`](bugs/job-regroup-fails-inside-after-plain-index.md). A plain index made healthy files unreadable.
- [`job-regroup-makes-other-jobs-queue`](bugs/job-regroup-makes-other-jobs-queue.md). Writers that waited for a background REGROUP kept other jobs queued.
- [`job-regroup-starves-writers-beside-transactions`](bugs/job-regroup-starves-writers-beside-transactions.md). A background REGROUP lost to transactions for ever, and held the other writers.
- [`job-retry-bytes-miss-lost-runs`](bugs/job-retry-bytes-miss-lost-runs.md). `retry_bytes` counted a task that was lost twice only once (K60).
- [`job-takeover-restarts-timeout`](bugs/job-takeover-restarts-timeout.md). A takeover restarted `statement_timeout`.
- [`job-write-waits-for-background-regroup`](bugs/job-write-waits-for-background-regroup.md). An INSERT waited for a whole background REGROUP.
- [`json-folder-column-in-some-files-refused`](bugs/json-folder-column-in-some-files-refused.md). JSON Lines were refused if only some repeated their folder's key.
- [`layout-choice-fails-on-dropped-column`](bugs/layout-choice-fails-on-dropped-column.md). A round of choosing layouts failed on a column that had just been dropped.
- [`layout-refresh-moves-bounds-with-time-zone`](bugs/layout-refresh-moves-bounds-with-time-zone.md). A REFRESH from another time zone moved the declared bounds.
- [`layout-regroup-leaves-stored-join-stale`](bugs/layout-regroup-leaves-stored-join-stale.md). A background REGROUP left a stored join stale.
- [`layout-stored-join-lost-to-wider-key`](bugs/layout-stored-join-lost-to-wider-key.md). A stored join was lost when a key changed its scale.
- [`limits-ended-job-keeps-coordinator-busy`](bugs/limits-ended-job-keeps-coordinator-busy.md). Explaining a chain of shared subplans never ended.
- [`limits-full-catalog-refuses-erasure`](bugs/limits-full-catalog-refuses-erasure.md). A full catalog refused an erasure.
- [`limits-join-with-empty-input-runs-on`](bugs/limits-join-with-empty-input-runs-on.md). A join went on computing one input after the other had turned out empty.
- [`limits-long-computed-bound-tests-every-pair`](bugs/limits-long-computed-bound-tests-every-pair.md). A join on long computed texts tested every pair.
- [`limits-many-random-columns-plan-for-minutes`](bugs/limits-many-random-columns-plan-for-minutes.md). A thousand calls of random() were planned for minutes.
- [`limits-moved-user-takes-jobs-to-other-pool`](bugs/limits-moved-user-takes-jobs-to-other-pool.md). A user who left a pool took her waiting jobs along.
- [`limits-on-conflict-plans-for-ever`](bugs/limits-on-conflict-plans-for-ever.md). ON CONFLICT over a chain of shared subplans was planned for ever.
- [`limits-stages-wait-behind-endless-jobs`](bugs/limits-stages-wait-behind-endless-jobs.md). Each stage of a job waited 20 s behind endless jobs.
- [`limits-takeover-exceeds-max-jobs`](bugs/limits-takeover-exceeds-max-jobs.md). A pool ran too many jobs after a takeover.
- [`limits-wait-for-memory-ignores-timeout`](bugs/limits-wait-for-memory-ignores-timeout.md). A wait for memory heeded no timeout.
- [`limits-wide-joins-get-no-plan`](bugs/limits-wide-joins-get-no-plan.md). A job of 24 joins on 500 columns got no plan.
- [`night-added-statement-shifts-identities`](bugs/night-added-statement-shifts-identities.md). An added statement took the key of an equal one.
- [`night-append-applied-twice`](bugs/night-append-applied-twice.md). A corrected or moved INSERT was applied twice.
- [`night-appends-twice-after-cluster-restore`](bugs/night-appends-twice-after-cluster-restore.md). A night that was finished on a restored cluster appended twice.
- [`night-appends-twice-beside-table-of-same-name`](bugs/night-appends-twice-beside-table-of-same-name.md). A night appended twice beside a work table of the same name.
- [`night-archived-file-of-glob-loses-its-rows`](bugs/night-archived-file-of-glob-loses-its-rows.md). A late file took the place of an archived one.
- [`night-archived-file-still-loses-its-rows`](bugs/night-archived-file-still-loses-its-rows.md). An archived export still lost its rows.
- [`night-as-of-reader-runs-out-of-order`](bugs/night-as-of-reader-runs-out-of-order.md). A night purged a table before an earlier statement had read its history.
- [`night-backfill-stale-by-its-own-later-exports`](bugs/night-backfill-stale-by-its-own-later-exports.md). A backfill was stale because of its own later exports.
- [`night-backfill-with-alter-cannot-be-mended`](bugs/night-backfill-with-alter-cannot-be-mended.md). A backfill whose dates alter their table could no longer be mended.
- [`night-carried-rows-still-erase-next-night`](bugs/night-carried-rows-still-erase-next-night.md). Rows that were carried over still erased the next night's.
- [`night-computed-url-reads-old-file`](bugs/night-computed-url-reads-old-file.md). A job with a computed URL did not wait for the COPY before it.
- [`night-copy-replaces-file-that-appears-last`](bugs/night-copy-replaces-file-that-appears-last.md). A rerun's COPY replaced files that appeared after its last check.
- [`night-copy-without-overwrite-erases-next-nights-export`](bugs/night-copy-without-overwrite-erases-next-nights-export.md). A COPY without OVERWRITE erased the next night's export.
- [`night-corrected-alter-reloads-into-altered-table`](bugs/night-corrected-alter-reloads-into-altered-table.md). A corrected ALTER TABLE had the rows loaded under the wrong one.
- [`night-corrected-copy-reads-its-own-export`](bugs/night-corrected-copy-reads-its-own-export.md). A corrected COPY reads its own earlier export (open).
- [`night-corrected-export-url-doubles-rows`](bugs/night-corrected-export-url-doubles-rows.md). A job ran again on the export of a corrected COPY.
- [`night-corrected-index-fails-for-good`](bugs/night-corrected-index-fails-for-good.md). A corrected CREATE INDEX met its former index.
- [`night-corrected-load-doubles-rows`](bugs/night-corrected-load-doubles-rows.md). A corrected load was added to the rows of its first spelling.
- [`night-corrected-subpartition-keeps-the-former`](bugs/night-corrected-subpartition-keeps-the-former.md). A load that was moved to another subpartition was stored in both.
- [`night-corrected-transaction-drops-anothers-table`](bugs/night-corrected-transaction-drops-anothers-table.md). A corrected DROP SCHEMA dropped somebody else's table.
- [`night-corrected-view-breaks-other-views`](bugs/night-corrected-view-breaks-other-views.md). A corrected view broke another's view.
- [`night-corrected-while-running-appends-twice`](bugs/night-corrected-while-running-appends-twice.md). An INSERT that was corrected while it ran was applied twice.
- [`night-correction-with-same-size-and-time-unnoticed`](bugs/night-correction-with-same-size-and-time-unnoticed.md). A corrected file with the same size and time went unnoticed.
- [`night-done-after-catalog-restore`](bugs/night-done-after-catalog-restore.md). After a restore of the catalog, a night stayed done despite a correction.
- [`night-done-despite-changed-input`](bugs/night-done-despite-changed-input.md). A night stayed done although its input had changed.
- [`night-done-though-new-file-is-unreadable`](bugs/night-done-though-new-file-is-unreadable.md). A correction that could not be read left the night done.
- [`night-drop-index-runs-out-of-order`](bugs/night-drop-index-runs-out-of-order.md). A night sent DROP INDEX before the statements above it.
- [`night-earlier-file-saves-new-rows`](bugs/night-earlier-file-saves-new-rows.md). A file that was to save a table ran after the file that replaced it.
- [`night-export-beside-input-hides-corrections`](bugs/night-export-beside-input-hides-corrections.md). An export near an input hid the corrections of that input.
- [`night-export-in-doubt-taken-for-late-file`](bugs/night-export-in-doubt-taken-for-late-file.md). An export in doubt is taken for a late file once its URL is corrected (open).
- [`night-finished-late-erases-next-nights-rows`](bugs/night-finished-late-erases-next-nights-rows.md). A night that was finished late erased the next one's rows.
- [`night-iceberg-backfill-stale-by-its-own-later-dates`](bugs/night-iceberg-backfill-stale-by-its-own-later-dates.md). A backfill into Iceberg is stale because of its own later dates.
- [`night-iceberg-if-not-exists-keeps-old-rows`](bugs/night-iceberg-if-not-exists-keeps-old-rows.md). IF NOT EXISTS kept an Iceberg table's old rows.
- [`night-iceberg-source-unwatched-beside-target`](bugs/night-iceberg-source-unwatched-beside-target.md). An Iceberg source was not watched beside the target.
- [`night-if-not-exists-keeps-former-type-and-rounds`](bugs/night-if-not-exists-keeps-former-type-and-rounds.md). IF NOT EXISTS kept a night's former table.
- [`night-if-not-exists-misses-remade-source`](bugs/night-if-not-exists-misses-remade-source.md). IF NOT EXISTS missed a source that the night makes anew.
- [`night-index-after-reload-cannot-be-mended`](bugs/night-index-after-reload-cannot-be-mended.md). A reload that was followed by an index could not be mended.
- [`night-input-name-means-another-table`](bugs/night-input-name-means-another-table.md). A night stayed done after its input's name came to mean an older table.
- [`night-late-file-loads-other-nights-rows`](bugs/night-late-file-loads-other-nights-rows.md). Finishing a night loaded the next night's staged rows again.
- [`night-leads-of-d6fb2cd8`](bugs/night-leads-of-d6fb2cd8.md). Leads about nights, the console and clients.
- [`night-like-keeps-former-type-and-rounds`](bugs/night-like-keeps-former-type-and-rounds.md). A late load was rounded into a table made LIKE its former source.
- [`night-long-backfill-by-timestamp-is-stale`](bugs/night-long-backfill-by-timestamp-is-stale.md). A long backfill by timestamps or texts could no longer be mended.
- [`night-many-late-files-taken-for-lost`](bugs/night-many-late-files-taken-for-lost.md). Many late files were taken for lost ones.
- [`night-many-late-files-with-old-times-are-stale`](bugs/night-many-late-files-with-old-times-are-stale.md). Hundreds of late files with old times make a job stale (open).
- [`night-mend-adopts-running-job-of-old-source`](bugs/night-mend-adopts-running-job-of-old-source.md). A mend waited for a job that had read the uncorrected source.
- [`night-mended-backfill-leaves-later-days-wrong`](bugs/night-mended-backfill-leaves-later-days-wrong.md). A mended backfill left its later days wrong.
- [`night-mended-backfill-reads-later-dates`](bugs/night-mended-backfill-reads-later-dates.md). A mended backfill read the rows of later dates.
- [`night-mended-date-reads-later-export-through-link`](bugs/night-mended-date-reads-later-export-through-link.md). A mended date read later dates' exports through a symbolic link.
- [`night-mending-one-file-reads-what-later-file-cleared`](bugs/night-mending-one-file-reads-what-later-file-cleared.md). A file that was mended alone read what a later one had cleared.
- [`night-mending-one-file-uses-other-nights-rows`](bugs/night-mending-one-file-uses-other-nights-rows.md). A file that was mended alone read another night's rows.
- [`night-of-dropped-superuser-is-inherited`](bugs/night-of-dropped-superuser-is-inherited.md). A new superuser inherited the nights of a dropped namesake.
- [`night-ordinary-loads-cannot-be-mended`](bugs/night-ordinary-loads-cannot-be-mended.md). Ordinary loads could not be mended (one is open).
- [`night-own-key-hides-changed-input`](bugs/night-own-key-hides-changed-input.md). A job with its own key stayed done after a correction.
- [`night-prepared-input-rule-misses-other-turns`](bugs/night-prepared-input-rule-misses-other-turns.md). Three more turns of another night went unnoticed.
- [`night-query-of-catalogs-is-told-it-is-wrong`](bugs/night-query-of-catalogs-is-told-it-is-wrong.md). A night failed a valid query of the catalogs.
- [`night-reader-of-system-tables-blocks-mending`](bugs/night-reader-of-system-tables-blocks-mending.md). A stale reader of system tables kept its night from being mended.
- [`night-reader-of-system-tables-not-mended`](bugs/night-reader-of-system-tables-not-mended.md). A reader of system tables was never run again.
- [`night-reader-sees-half-loaded-table`](bugs/night-reader-sees-half-loaded-table.md). A report ran in the middle of another file's load.
- [`night-redelivered-source-is-not-cleaned-again`](bugs/night-redelivered-source-is-not-cleaned-again.md). A report was computed from a source that had not been cleaned.
- [`night-redelivered-source-misses-other-preparations`](bugs/night-redelivered-source-misses-other-preparations.md). A source that was prepared by INSERT or DROP SUBPARTITION was read unprepared.
- [`night-refresh-misses-view-made-anew`](bugs/night-refresh-misses-view-made-anew.md). A REFRESH stayed done after its view had been made anew without rows.
- [`night-refreshed-view-makes-night-stale`](bugs/night-refreshed-view-makes-night-stale.md). Another session's REFRESH made a night stale.
- [`night-reload-meets-index-that-is-dropped-later`](bugs/night-reload-meets-index-that-is-dropped-later.md). A reload met an index that the night drops only after it.
- [`night-rerun-by-name-removes-anothers-rows`](bugs/night-rerun-by-name-removes-anothers-rows.md). A rerun by the name of a table or file removed others' rows.
- [`night-rerun-by-name-skips-check-of-its-input`](bugs/night-rerun-by-name-skips-check-of-its-input.md). A plain --rerun skipped the check of its input.
- [`night-rerun-empties-table-it-cannot-refill`](bugs/night-rerun-empties-table-it-cannot-refill.md). A mended night emptied a table that it could not fill again.
- [`night-rerun-replaces-anothers-export`](bugs/night-rerun-replaces-anothers-export.md). A rerun replaced the files that somebody else had exported since.
- [`night-rerun-replaces-table-it-never-made`](bugs/night-rerun-replaces-table-it-never-made.md). A mended night replaced and dropped a table that it never made.
- [`night-rerun-undoes-later-writes`](bugs/night-rerun-undoes-later-writes.md). A mended night removed rows that another user had added.
- [`night-rerun-undoes-other-nights-append`](bugs/night-rerun-undoes-other-nights-append.md). Mending a night removed what the next night had appended.
- [`night-rerun-undoes-write-after-catalog-restore`](bugs/night-rerun-undoes-write-after-catalog-restore.md). After a restore of the catalog, a rerun removed another session's row.
- [`night-rerun-undoes-write-made-meanwhile`](bugs/night-rerun-undoes-write-made-meanwhile.md). A row that was added during a rerun was removed by it.
- [`night-rerun-undoes-write-without-history`](bugs/night-rerun-undoes-write-without-history.md). A rerun removed another session's row from a table without history.
- [`night-restored-retention-not-applied`](bugs/night-restored-retention-not-applied.md). A retention or comment that was changed back stayed as it was.
- [`night-reused-name-reports-rows-it-did-not-write`](bugs/night-reused-name-reports-rows-it-did-not-write.md). A night that wrote nothing reported rows.
- [`night-reverted-statement-is-taken-for-done`](bugs/night-reverted-statement-is-taken-for-done.md). A correction that was taken back left its rows.
- [`night-second-command-misses-mended-work-table`](bugs/night-second-command-misses-mended-work-table.md). A night's second command missed the mending of its work table.
- [`night-select-into-cannot-run-again`](bugs/night-select-into-cannot-run-again.md). A night with SELECT INTO could not be mended.
- [`night-source-that-it-renames-is-unwatched`](bugs/night-source-that-it-renames-is-unwatched.md). A source was not watched once the night had renamed it.
- [`night-stage-cleared-by-where-bills-other-night-twice`](bugs/night-stage-cleared-by-where-bills-other-night-twice.md). A night read the rows that another had staged in place of its own.
- [`night-stale-for-no-reason-since-input-rules`](bugs/night-stale-for-no-reason-since-input-rules.md). The rules for inputs stopped nights for no reason.
- [`night-transaction-hides-its-inputs`](bugs/night-transaction-hides-its-inputs.md). A transaction's reads were overlooked after IF NOT EXISTS.
- [`night-transaction-that-deletes-all-is-stale`](bugs/night-transaction-that-deletes-all-is-stale.md). A transaction that deletes all rows and loads them could not be mended.
- [`night-transaction-that-edits-its-source-misses-correction`](bugs/night-transaction-that-edits-its-source-misses-correction.md). A transaction that edited its source missed its correction.
- [`night-transaction-that-indexes-its-source-misses-correction`](bugs/night-transaction-that-indexes-its-source-misses-correction.md). A transaction that indexed its source missed its correction.
- [`night-unchanged-but-stale-beside-its-exports`](bugs/night-unchanged-but-stale-beside-its-exports.md). An unchanged night is stale beside many exports, or a compressed one.
- [`night-undropped-view-refreshed-too-early`](bugs/night-undropped-view-refreshed-too-early.md). An undropped materialized view was refreshed before the INSERT above it.
- [`night-view-misses-new-meaning-and-like-new-key`](bugs/night-view-misses-new-meaning-and-like-new-key.md). A night missed a namesake below its view, and a new key behind its LIKE.
- [`night-view-of-unread-table-always-runs-again`](bugs/night-view-of-unread-table-always-runs-again.md). A view of a table that no job read ran again every time.
- [`night-view-reads-swapped-out-source`](bugs/night-view-reads-swapped-out-source.md). A night's view went on reading a source that had been swapped out.
- [`night-with-retention-last-cannot-be-finished`](bugs/night-with-retention-last-cannot-be-finished.md). A night that ends with a retention could not be finished.
- [`night-work-schema-is-not-made-again`](bugs/night-work-schema-is-not-made-again.md). A night that drops its work schema could not be mended.
- [`operator-catalog-restore-ends-way-back`](bugs/operator-catalog-restore-ends-way-back.md). A catalog restore ended the way back from an upgrade.
- [`operator-catalog-restore-garbles-secrets`](bugs/operator-catalog-restore-garbles-secrets.md). A catalog restore garbled a secrets file that had no last line end.
- [`operator-resume-keeps-files-of-forgotten-backup`](bugs/operator-resume-keeps-files-of-forgotten-backup.md). The files of a backup that a restore had forgotten stayed on the workers.
- [`outcome-api-truncate-of-several-does-nothing`](bugs/outcome-api-truncate-of-several-does-nothing.md). The job API reported `TRUNCATE a, b` as done, and published nothing.
- [`outcome-batch-described-query-told-committed`](bugs/outcome-batch-described-query-told-committed.md). A query that a batch had rolled back could not be described in its repeat.
- [`outcome-batch-query-cut-by-max-rows-reads-present`](bugs/outcome-batch-query-cut-by-max-rows-reads-present.md). A batch's query that was read in part read the present in its repeat.
- [`outcome-batch-query-of-files-reads-present`](bugs/outcome-batch-query-of-files-reads-present.md). A batch's query of files or the clock read the present in its repeat.
- [`outcome-batch-query-reads-present`](bugs/outcome-batch-query-reads-present.md). A query of a declared batch read the present in its repeat.
- [`outcome-batch-stuck-after-failed-transaction-with-savepoint`](bugs/outcome-batch-stuck-after-failed-transaction-with-savepoint.md). A resumed batch stayed at a part that had failed under a savepoint.
- [`outcome-batch-with-rollback-cannot-be-resumed`](bugs/outcome-batch-with-rollback-cannot-be-resumed.md). A declared batch could not be resumed past a ROLLBACK.
- [`outcome-committed-set-loses-key`](bugs/outcome-committed-set-loses-key.md). A key was forgotten if its SET was committed before the work.
- [`outcome-early-error-drops-key-of-batch`](bugs/outcome-early-error-drops-key-of-batch.md). An error before the first write dropped the key.
- [`outcome-failed-catalog-query-takes-part-of-batch`](bugs/outcome-failed-catalog-query-takes-part-of-batch.md). A failed query of the catalogs takes a part's number (open).
- [`outcome-key-covers-part-of-message`](bugs/outcome-key-covers-part-of-message.md). A key covered only the first query of its message.
- [`outcome-key-forgotten-at-rollback`](bugs/outcome-key-forgotten-at-rollback.md). A key from before BEGIN was forgotten at ROLLBACK.
- [`outcome-key-ignores-what-name-means`](bugs/outcome-key-ignores-what-name-means.md). A write was acknowledged although its name had come to mean another table.
- [`outcome-key-of-empty-transaction-skips-other-work`](bugs/outcome-key-of-empty-transaction-skips-other-work.md). The key of a transaction without work made a later write a repeat.
- [`outcome-large-query-repeat-reads-anew`](bugs/outcome-large-query-repeat-reads-anew.md). A repeated query of over 1 MB read the present tables.
- [`outcome-lent-key-refuses-newly-keyed-write`](bugs/outcome-lent-key-refuses-newly-keyed-write.md). A write with a key of its own was taken for a part.
- [`outcome-lost-temporary-table-uses-key-up`](bugs/outcome-lost-temporary-table-uses-key-up.md). A lost temporary table used a key up.
- [`outcome-query-beside-system-table-takes-writes-key`](bugs/outcome-query-beside-system-table-takes-writes-key.md). A query beside a system table took the key that was meant for a write.
- [`outcome-repeat-acknowledges-rejected-writes`](bugs/outcome-repeat-acknowledges-rejected-writes.md). A repeat acknowledged writes that had been rejected.
- [`outcome-repeat-empties-temporary-table`](bugs/outcome-repeat-empties-temporary-table.md). A repeat filled its temporary table from rows that had changed.
- [`outcome-repeat-in-doubt-on-full-queue`](bugs/outcome-repeat-in-doubt-on-full-queue.md). A repeat got 40003 while the queue was full.
- [`outcome-repeat-misses-error-of-describe`](bugs/outcome-repeat-misses-error-of-describe.md). A repeat does not get the error of a Describe again (open).
- [`outcome-repeat-of-failed-transaction-commits`](bugs/outcome-repeat-of-failed-transaction-commits.md). The repeat of a failed transaction could commit without an error.
- [`outcome-repeat-runs-copy-data-as-sql`](bugs/outcome-repeat-runs-copy-data-as-sql.md). A repeated COPY failed before it asked for its rows.
- [`outcome-repeat-takes-another-course`](bugs/outcome-repeat-takes-another-course.md). A repeat that looked for its table was told 22023.
- [`outcome-repeat-with-catalog-subquery-reads-present`](bugs/outcome-repeat-with-catalog-subquery-reads-present.md). A query of a table and a system table read the present in a repeat.
- [`outcome-resumed-batch-has-other-temporary-table`](bugs/outcome-resumed-batch-has-other-temporary-table.md). A resumed batch read another temporary table than its first parts.
- [`outcome-resumed-batch-has-other-temporary-types`](bugs/outcome-resumed-batch-has-other-temporary-types.md). A resumed batch had a temporary table with other types.
- [`outcome-resumed-transactions-have-other-temporary-table`](bugs/outcome-resumed-transactions-have-other-temporary-table.md). Resumed transactions of a batch got another temporary table.
- [`outcome-rollback-undoes-declared-batch`](bugs/outcome-rollback-undoes-declared-batch.md). The rollback of a batch's first part undid its declaration.
- [`outcome-same-work-refused-as-other-work`](bugs/outcome-same-work-refused-as-other-work.md). The same work was refused as other work.
- [`patch-added-column-fails-new-view`](bugs/patch-added-column-fails-new-view.md). ADD COLUMN failed a CREATE MATERIALIZED VIEW.
- [`patch-fails-on-row-that-query-filters-out`](bugs/patch-fails-on-row-that-query-filters-out.md). A patch failed on a row that its query drops.
- [`patch-keeps-unread-damage`](bugs/patch-keeps-unread-damage.md). A patch kept a damaged file that no job had tried to read.
- [`patch-keeps-unreadable-output`](bugs/patch-keeps-unreadable-output.md). A job that was run again kept a file of its output that nobody could read.
- [`patch-new-view-follows-swapped-view-or-column`](bugs/patch-new-view-follows-swapped-view-or-column.md). A new materialized view followed a swapped view or column.
- [`patch-new-view-misses-change-of-its-input`](bugs/patch-new-view-misses-change-of-its-input.md). A new materialized view followed a table that it never read.
- [`patch-night-reads-view-before-its-refresh`](bugs/patch-night-reads-view-before-its-refresh.md). A job read a materialized view between its CREATE and its REFRESH.
- [`patch-night-sees-through-materialized-view`](bugs/patch-night-sees-through-materialized-view.md). A reader of a materialized view was stale when a table below it changed.
- [`patch-night-takes-patched-job-for-outdated`](bugs/patch-night-takes-patched-job-for-outdated.md). A patched job always seemed out of date.
- [`patch-older-refresh-undoes-newer`](bugs/patch-older-refresh-undoes-newer.md). An older REFRESH undid a newer one.
- [`patch-refresh-loses-order-by`](bugs/patch-refresh-loses-order-by.md). A materialized view lost its ORDER BY at its first REFRESH.
- [`patch-shuffles-more-than-naive`](bugs/patch-shuffles-more-than-naive.md). A patch shuffled more than the naive plan.
- [`patch-undropped-view-cannot-be-refreshed`](bugs/patch-undropped-view-cannot-be-refreshed.md). An undropped materialized view could never be refreshed.
- [`patch-view-of-catalogs-conflicts-with-nobody`](bugs/patch-view-of-catalogs-conflicts-with-nobody.md). A view could not read pg_tables without its schema.
- [`plan-blind-planner-has-another-bound`](bugs/plan-blind-planner-has-another-bound.md). The blind planner's bound is not the naive planner's bytes (open).
- [`plan-early-aggregate-given-up-for-every-pair`](bugs/plan-early-aggregate-given-up-for-every-pair.md). A job gave up its early aggregate, and formed 200 billion pairs.
- [`plan-early-aggregate-shuffles-more-than-naive`](bugs/plan-early-aggregate-shuffles-more-than-naive.md). An early aggregate shuffled twice the bytes of the naive plan.
- [`plan-extract-filter-stays-above-join`](bugs/plan-extract-filter-stays-above-join.md). A condition on extract() stayed above a join.
- [`plan-fitting-layouts-move-rows-after-fault`](bugs/plan-fitting-layouts-move-rows-after-fault.md). Joins over fitting layouts move rows around a fault (K49, open).
- [`plan-join-on-or-tests-every-pair-again`](bugs/plan-join-on-or-tests-every-pair-again.md). A join on OR tested every pair if a key had several columns or matched NULL.
- [`plan-join-on-or-with-cast-tests-every-pair`](bugs/plan-join-on-or-with-cast-tests-every-pair.md). A join on OR tested every pair if a key had a cast that can fail.
- [`plan-leads-of-d6fb2cd8`](bugs/plan-leads-of-d6fb2cd8.md). Leads and known rows about plans and limits.
- [`plan-long-list-beside-or-join-too-large-to-plan`](bugs/plan-long-list-beside-or-join-too-large-to-plan.md). A long list beside a join's OR could not be planned.
- [`plan-numeric-keys-of-two-scales-run-naive`](bugs/plan-numeric-keys-of-two-scales-run-naive.md). A join on NUMERIC keys of two scales ran again with the naive plan.
- [`plan-overestimated-join-shuffles-more-than-naive`](bugs/plan-overestimated-join-shuffles-more-than-naive.md). An overestimated join let a job shuffle more than the naive plan (partly open).
- [`plan-scalar-subquery-fails-against-all-of-none`](bugs/plan-scalar-subquery-fails-against-all-of-none.md). A scalar subquery failed although it was compared with no rows.
- [`plan-shared-subplan-computed-for-empty-join`](bugs/plan-shared-subplan-computed-for-empty-join.md). A shared subplan was computed for a join that could have no rows (partly open).
- [`plan-stolen-task-moves-shared-rows`](bugs/plan-stolen-task-moves-shared-rows.md). A stolen task of a shared subplan made its readers move rows (K50).
- [`plan-takeover-cuts-out-join-without-its-order`](bugs/plan-takeover-cuts-out-join-without-its-order.md). A plain plan that took over was rejected by the checker.
- [`plan-two-joins-with-casts-test-every-pair`](bugs/plan-two-joins-with-casts-test-every-pair.md). Of two joins on ORs with casts, one tested every pair.
- [`raft-closing-log-deadlocks`](bugs/raft-closing-log-deadlocks.md). A member deadlocked while it closed its log.
- [`raft-leads-of-d6fb2cd8`](bugs/raft-leads-of-d6fb2cd8.md). Leads about the catalog's members, from the review of d6fb2cd8.
- [`raft-majority-waits-after-long-pause`](bugs/raft-majority-waits-after-long-pause.md). Two members wait for the third after a long pause (open).
- [`raft-member-on-slow-link-never-catches-up`](bugs/raft-member-on-slow-link-never-catches-up.md). A member behind a slow link never caught up.
- [`raft-restart-waits-for-member-on-bad-disk`](bugs/raft-restart-waits-for-member-on-bad-disk.md). A member cannot restart beside one that has just fallen silent, or whose disk has just hung (open).
- [`raft-restarted-member-waits-for-absent-one`](bugs/raft-restarted-member-waits-for-absent-one.md). A member that restarted while another was down never voted again.
- [`raft-retries-choke-slow-link`](bugs/raft-retries-choke-slow-link.md). On a slow link, large requests choked the catalog with repeats of themselves.
- [`raft-rollback-at-upgrade-goes-unnoticed`](bugs/raft-rollback-at-upgrade-goes-unnoticed.md). A rollback at the first start after an upgrade went unnoticed.
- [`raft-rollback-without-files-goes-unnoticed`](bugs/raft-rollback-without-files-goes-unnoticed.md). Forgotten changes that had written no file went unnoticed.
- [`raft-second-restart-waits-for-silent-member`](bugs/raft-second-restart-waits-for-silent-member.md). A member could restart only once a minute beside a silent one.
- [`raft-stray-file-at-upgrade-stops-catalog`](bugs/raft-stray-file-at-upgrade-stops-catalog.md). A foreign file stopped the catalog at the first start after an upgrade.
- [`raft-stray-file-stops-catalog`](bugs/raft-stray-file-stops-catalog.md). One foreign file in a worker's folder stopped the catalog for good.
- [`raft-three-of-five-wait-after-missed-return`](bugs/raft-three-of-five-wait-after-missed-return.md). Three of five members wait after one has missed the return of two (open).
- [`raft-wrong-clocks-lose-confirmed-write`](bugs/raft-wrong-clocks-lose-confirmed-write.md). With two wrong clocks, a member rejoined without a confirmed write.
- [`session-commit-misses-retyped-column-of-view`](bugs/session-commit-misses-retyped-column-of-view.md). COMMIT missed that the column of a new view had another type.
- [`session-commit-silently-lost-after-savepoint`](bugs/session-commit-silently-lost-after-savepoint.md). A commit stored nothing and returned normally, after a refused ROLLBACK TO.
- [`session-copy-outlives-change-of-its-columns`](bugs/session-copy-outlives-change-of-its-columns.md). A COPY outlived a change of its columns.
- [`session-drivers-misread-keys`](bugs/session-drivers-misread-keys.md). Drivers misread keys and parameters.
- [`session-execute-arguments-differ-from-statement`](bugs/session-execute-arguments-differ-from-statement.md). EXECUTE gave a NUMERIC other digits than INSERT.
- [`session-function-blocks-drop-of-temporary-table`](bugs/session-function-blocks-drop-of-temporary-table.md). A function kept transactions from dropping what it names.
- [`session-idle-cancel-breaks-open-cursor`](bugs/session-idle-cancel-breaks-open-cursor.md). A cancel request to an idle session ended its cursor.
- [`session-if-not-exists-hides-public-table`](bugs/session-if-not-exists-hides-public-table.md). IF NOT EXISTS and `import` hid a shared table.
- [`session-null-parameter-loses-declared-type`](bugs/session-null-parameter-loses-declared-type.md). A NULL parameter lost its declared type.
- [`session-parameter-loses-its-first-type`](bugs/session-parameter-loses-its-first-type.md). A parameter was read as its column's new type.
- [`session-piped-script-runs-copy-rows-as-sql`](bugs/session-piped-script-runs-copy-rows-as-sql.md). A piped script's COPY rows were run as SQL.
- [`session-restarted-insert-fills-other-columns`](bugs/session-restarted-insert-fills-other-columns.md). A restarted INSERT filled other columns.
- [`session-sql-cuts-begin-atomic`](bugs/session-sql-cuts-begin-atomic.md). `stowage sql` cut the body of a function.
- [`session-sql-garbles-binary-copy`](bugs/session-sql-garbles-binary-copy.md). `stowage sql` changed the bytes of a binary COPY.
- [`session-sql-runs-command-before-earlier-file`](bugs/session-sql-runs-command-before-earlier-file.md). `stowage sql` ran a -c before an earlier -f.
- [`session-substring-takes-integer-parameter-for-pattern`](bugs/session-substring-takes-integer-parameter-for-pattern.md). `substring` described a pattern as an integer.
- [`session-truncate-of-several-is-not-one-job`](bugs/session-truncate-of-several-is-not-one-job.md). A TRUNCATE of several tables did not behave as one statement.
- [`sql-add-column-with-key-fails-inside`](bugs/sql-add-column-with-key-fails-inside.md). ADD COLUMN with a key ended in an internal error.
- [`sql-advised-layout-loses-tables-order`](bugs/sql-advised-layout-loses-tables-order.md). Advice lost a table's order, and overlooked views and the search path.
- [`sql-catalog-query-garbles-arrays`](bugs/sql-catalog-query-garbles-arrays.md). A query of the catalogs garbled arrays.
- [`sql-change-takes-unmatched-row-for-a-row`](bugs/sql-change-takes-unmatched-row-for-a-row.md). UPDATE, MERGE and DELETE took the padding of an outer join for a row.
- [`sql-check-reads-its-constants-as-new-type`](bugs/sql-check-reads-its-constants-as-new-type.md). After ALTER TYPE, a CHECK read its constants as the new type.
- [`sql-check-runs-in-its-creators-zone`](bugs/sql-check-runs-in-its-creators-zone.md). Stored SQL was read in the wrong time zone.
- [`sql-collected-lists-do-not-line-up`](bugs/sql-collected-lists-do-not-line-up.md). Collected values lost the order of their rows.
- [`sql-correlated-char-list-counts-spaces`](bugs/sql-correlated-char-list-counts-spaces.md). A correlated IN list counted a text's trailing spaces beside a CHAR.
- [`sql-count-of-distinct-rows-misses-added-columns`](bugs/sql-count-of-distinct-rows-misses-added-columns.md). `count(DISTINCT t)` in a view or function missed added columns.
- [`sql-do-nothing-drops-rows-without-conflict`](bugs/sql-do-nothing-drops-rows-without-conflict.md). ON CONFLICT DO NOTHING left out rows that conflicted with no stored row.
- [`sql-drop-function-ignores-argument-types`](bugs/sql-drop-function-ignores-argument-types.md). DROP FUNCTION dropped a function with other parameters.
- [`sql-drop-index-removes-another-tables-key`](bugs/sql-drop-index-removes-another-tables-key.md). DROP INDEX of a plain index dropped another table's unique one.
- [`sql-index-outlives-included-column`](bugs/sql-index-outlives-included-column.md). An index outlived a column of its INCLUDE list.
- [`sql-intersect-shows-other-sides-digits`](bugs/sql-intersect-shows-other-sides-digits.md). Three NUMERICs had other digits than PostgreSQL's.
- [`sql-json-of-joined-uuid-internal-error`](bugs/sql-json-of-joined-uuid-internal-error.md). JSON of a joined UUID column failed if it had a NULL.
- [`sql-jsonb-extracted-from-text-not-normalized`](bugs/sql-jsonb-extracted-from-text-not-normalized.md). A jsonb that was extracted from a TEXT was not normalized.
- [`sql-leads-of-d6fb2cd8`](bugs/sql-leads-of-d6fb2cd8.md). Leads about SQL and rights.
- [`sql-plain-index-blocks-other-statements`](bugs/sql-plain-index-blocks-other-statements.md). The recorded name of a plain index failed other statements.
- [`sql-plain-index-fails-open-load`](bugs/sql-plain-index-fails-open-load.md). CREATE INDEX failed an open load.
- [`sql-recursive-with-reads-table-for-later-query`](bugs/sql-recursive-with-reads-table-for-later-query.md). WITH RECURSIVE read a table in place of a later query.
- [`sql-search-path-ignores-information-schema`](bugs/sql-search-path-ignores-information-schema.md). The search path did not find the views of information_schema.
- [`sql-series-draws-random-start-for-each-row`](bugs/sql-series-draws-random-start-for-each-row.md). A series with a random start drew it again for each row.
- [`sql-skipped-with-query-fails`](bugs/sql-skipped-with-query-fails.md). A WITH query failed although nothing needed it.
- [`sql-split-loses-tables-order`](bugs/sql-split-loses-tables-order.md). SPLIT PARTITION lost a table's order.
- [`sql-star-in-function-takes-added-columns`](bugs/sql-star-in-function-takes-added-columns.md). A function's `*` and NATURAL join took in later columns.
- [`sql-try-cast-keeps-array-with-bad-element`](bugs/sql-try-cast-keeps-array-with-bad-element.md). TRY_CAST did not give NULL wherever CAST fails.
- [`sql-unnest-fails-on-row-that-where-excludes`](bugs/sql-unnest-fails-on-row-that-where-excludes.md). A function in FROM failed on a row that WHERE excludes.
- [`sql-upsert-reports-false-duplicate`](bugs/sql-upsert-reports-false-duplicate.md). ON CONFLICT DO UPDATE reported a duplicate that would never exist.
- [`sql-valid-syntax-called-an-error`](bugs/sql-valid-syntax-called-an-error.md). Valid statements were told that their syntax is wrong.
- [`sql-view-column-rename-called-syntax-error`](bugs/sql-view-column-rename-called-syntax-error.md). ALTER VIEW ... RENAME COLUMN was called a syntax error.
- [`sql-view-of-function-reads-other-column`](bugs/sql-view-of-function-reads-other-column.md). A view of a function's rows read another column.
- [`sql-view-of-functions-whole-row-keeps-old-columns`](bugs/sql-view-of-functions-whole-row-keeps-old-columns.md). A view of a function's whole row kept its former columns.
- [`sql-view-of-whole-row-keeps-old-columns`](bugs/sql-view-of-whole-row-keeps-old-columns.md). Stored SQL meant something else after a change of columns.
- [`store-background-rewrite-gives-up-third-copy`](bugs/store-background-rewrite-gives-up-third-copy.md). A split or a REGROUP turned three copies into two.
- [`store-cancelled-compact-ends-history`](bugs/store-cancelled-compact-ends-history.md). A cancelled COMPACT had ended the history all the same.
- [`store-change-of-type-gives-up-third-copy`](bugs/store-change-of-type-gives-up-third-copy.md). ALTER COLUMN TYPE turned three copies into two.
- [`store-clone-confirmed-on-one-machine`](bugs/store-clone-confirmed-on-one-machine.md). CLONE and RESTORE were confirmed on one machine.
- [`store-column-change-forgets-due-split`](bugs/store-column-change-forgets-due-split.md). A change of columns made the system forget a due split.
- [`store-commit-brings-back-lost-layout`](bugs/store-commit-brings-back-lost-layout.md). A COMMIT brought back a second layout that had lost its files.
- [`store-compact-returns-before-rows-are-erased`](bugs/store-compact-returns-before-rows-are-erased.md). COMPACT said nothing of a worker that still had the rows.
- [`store-damaged-copy-spool-changes-rows`](bugs/store-damaged-copy-spool-changes-rows.md). Damage on the coordinator's disk changed the rows of a COPY.
- [`store-failed-sync-leaves-files-for-good`](bugs/store-failed-sync-leaves-files-for-good.md). One failed sync left the other files of its batch on disk for good.
- [`store-full-added-disk-keeps-worker-out`](bugs/store-full-added-disk-keeps-worker-out.md). A full added disk kept its worker out of the cluster.
- [`store-full-disk-given-up-in-other-language`](bugs/store-full-disk-given-up-in-other-language.md). A full disk counted as a failed one on machines that speak German.
- [`store-intact-copy-deleted-for-newer`](bugs/store-intact-copy-deleted-for-newer.md). A worker deleted the intact one of two copies on its disks.
- [`store-leads-of-d6fb2cd8`](bugs/store-leads-of-d6fb2cd8.md). Leads on copies and running jobs.
- [`store-long-transactions-keep-table-unregrouped`](bugs/store-long-transactions-keep-table-unregrouped.md). A table that always has a long transaction is never regrouped (open).
- [`store-new-leader-overlooks-missing-copy`](bugs/store-new-leader-overlooks-missing-copy.md). A new leader came late to a table that lacked a copy.
- [`store-open-cursor-blocks-repair`](bugs/store-open-cursor-blocks-repair.md). An open cursor kept damaged copies from being replaced.
- [`store-open-transactions-keep-table-unsplit`](bugs/store-open-transactions-keep-table-unsplit.md). A table that always had an open transaction was never split.
- [`store-unwritable-worker-looks-healthy`](bugs/store-unwritable-worker-looks-healthy.md). Nothing showed that a worker could not write.
- [`table-json-key-cannot-be-split`](bugs/table-json-key-cannot-be-split.md). A table with a RANGE key of json could not be split.
- [`table-source-renamed-to-target-gets-keys-twice`](bugs/table-source-renamed-to-target-gets-keys-twice.md). A write was applied to its source, once that had taken its target's name.
- [`test-ports-taken-before-start`](bugs/test-ports-taken-before-start.md). Tests gave their servers ports that anything could take first.
- [`test-scheduler-races-system-call`](bugs/test-scheduler-races-system-call.md). A test of the task scheduler raced its own task.
- [`test-stream-aggregate-compares-digits`](bugs/test-stream-aggregate-compares-digits.md). A test of the stream aggregate failed in about one run of fifty.
- [`upgrade-erasure-names-no-backup`](bugs/upgrade-erasure-names-no-backup.md). An erasure did not name the files from before an upgrade.
- [`upgrade-old-columns-round-and-miss-rows`](bugs/upgrade-old-columns-round-and-miss-rows.md). Columns of version 4 round new values, and compare as texts.
- [`upgrade-repeat-of-old-key-loses-its-outcome`](bugs/upgrade-repeat-of-old-key-loses-its-outcome.md). The repeat of a key of version 5 does not get the first answers.
- [`upgrade-restore-frees-newer-files-before-resume`](bugs/upgrade-restore-frees-newer-files-before-resume.md). Newer files were deleted before `catalog resume`, after a backup of version 4 was restored.
- [`upgrade-restore-points-view-at-other-column`](bugs/upgrade-restore-points-view-at-other-column.md). RESTORE past a rename from before the upgrade left a view on another column.
- [`upgrade-restored-views-keep-former-types`](bugs/upgrade-restored-views-keep-former-types.md). Views kept their former types after an older backup was restored.
- [`upgrade-subpartition-keeps-former-digits`](bugs/upgrade-subpartition-keeps-former-digits.md). DROP SUBPARTITION took other rows than a WHERE after an upgrade from version 5.
- [`upgrade-view-reads-clock-for-column`](bugs/upgrade-view-reads-clock-for-column.md). A stored view read the clock in place of a column named localtime.

### The 26 that were open at cbe1aa43
[The known issues](../README.md#known-issues) lists what is open today.

| Closed by | Bugs |
|---|---|
| [PostgreSQL's NUMERIC](numeric-arithmetic.md) | [`sql-last-digits-differ`](bugs/sql-last-digits-differ.md), [`sql-float-cut-gives-wrong-digits`](bugs/sql-float-cut-gives-wrong-digits.md), [`sql-trailing-zeros-differ`](bugs/sql-trailing-zeros-differ.md), [`sql-numeric-refusals-remain`](bugs/sql-numeric-refusals-remain.md), [`sql-rare-types-differ`](bugs/sql-rare-types-differ.md) |
| [Real types](real-types.md) | [`sql-written-spaces-differ`](bugs/sql-written-spaces-differ.md) |
| [The task scheduler](task-scheduler.md) | [`job-long-tasks-starve-other-users`](bugs/job-long-tasks-starve-other-users.md) |
| [One release at a time](one-release-at-a-time.md) | [`outcome-message-key-across-releases`](bugs/outcome-message-key-across-releases.md), [`outcome-rolled-back-write-done-at-version-4`](bugs/outcome-rolled-back-write-done-at-version-4.md), [`sql-old-view-lists-former-type`](bugs/sql-old-view-lists-former-type.md) |
| [Claiming keys](key-claims.md) | [`outcome-old-key-drops-other-write`](bugs/outcome-old-key-drops-other-write.md), [`outcome-late-key`](bugs/outcome-late-key.md), [`outcome-error-undone-by-driver-then-published`](bugs/outcome-error-undone-by-driver-then-published.md), [`outcome-keyed-query-has-no-rows`](bugs/outcome-keyed-query-has-no-rows.md) |
| [Ids](object-ids.md) | [`job-moved-table-misses-comment`](bugs/job-moved-table-misses-comment.md) |
| [A table's goals](table-goals.md) | [`outcome-commit-undoes-erasure-and-layout`](bugs/outcome-commit-undoes-erasure-and-layout.md) |
| [Publishing only forward](publishing-goes-forward.md) | [`command-run-misses-iceberg-alias`](bugs/command-run-misses-iceberg-alias.md), [`external-withdrawn-file-published-again`](bugs/external-withdrawn-file-published-again.md), [`external-iceberg-create-after-drop`](bugs/external-iceberg-create-after-drop.md) |
| [A closed cluster](closed-by-default.md), and [safer nodes](safe-defaults-of-nodes.md) | [`access-shared-name-taken-first`](bugs/access-shared-name-taken-first.md), [`access-loopback-password-asked-for`](bugs/access-loopback-password-asked-for.md) |
| No fix is known, and the manual states each as a limit | [`external-folder-appears-file-by-file`](bugs/external-folder-appears-file-by-file.md), [`external-taken-file-in-doubt`](bugs/external-taken-file-in-doubt.md), [`access-writer-probes-bounds`](bugs/access-writer-probes-bounds.md), [`sql-old-and-iceberg-columns-round`](bugs/sql-old-and-iceberg-columns-round.md), [`sql-rare-parameters-fail`](bugs/sql-rare-parameters-fail.md) |

### The catalog's log
- [`raft-candidate-never-stands-again`](bugs/raft-candidate-never-stands-again.md). A candidate that could not write its term never stood again.
- [`raft-damaged-snapshot-spreads`](bugs/raft-damaged-snapshot-spreads.md). A leader's damaged snapshot destroyed another member's good disk.
- [`raft-disk-from-before-restore-stops-catalog`](bugs/raft-disk-from-before-restore-stops-catalog.md). One disk from before a restore stopped the whole catalog.
- [`raft-election-races-fence`](bugs/raft-election-races-fence.md). A candidate stopped itself with a false disk error.
- [`raft-empty-disk-passes-for-intact`](bugs/raft-empty-disk-passes-for-intact.md). A member without a log counted as intact.
- [`raft-late-rollback-meets-guarded-port`](bugs/raft-late-rollback-meets-guarded-port.md). The upgrade test with the real release before stopped at a guarded port.
- [`raft-leader-cannot-send-damaged-segment`](bugs/raft-leader-cannot-send-damaged-segment.md). A member never caught up if the leader's copy of an old segment was damaged.
- [`raft-leader-with-hung-disk-stays-leader`](bugs/raft-leader-with-hung-disk-stays-leader.md). A leader whose disk hung stayed leader.
- [`raft-leads`](bugs/raft-leads.md). Leads on the catalog's log.
- [`raft-log-behind-snapshot-never-catches-up`](bugs/raft-log-behind-snapshot-never-catches-up.md). A member whose log ended before its snapshot could take no entry again.
- [`raft-lost-term-file-blocks-member`](bugs/raft-lost-term-file-blocks-member.md). A member without its term file never started again.
- [`raft-new-segment-name-not-synced`](bugs/raft-new-segment-name-not-synced.md). Writes were confirmed from a segment whose name was not synced.
- [`raft-old-member-answers-for-catalog`](bugs/raft-old-member-answers-for-catalog.md). A member that was started with the old release made jobs fail, and left two of them queued for good.
- [`raft-review`](bugs/raft-review.md). What an independent review of these fixes tried and found.
- [`raft-right-disk-overwritten-after-rollback`](bugs/raft-right-disk-overwritten-after-rollback.md). Bringing back the right disks after a rollback destroyed their logs.
- [`raft-rollback-deletes-confirmed-files`](bugs/raft-rollback-deletes-confirmed-files.md). A catalog that had gone back in time answered, and had confirmed files deleted.
- [`raft-single-member-forgets-silently`](bugs/raft-single-member-forgets-silently.md). A damaged entry silently undid every later write.
- [`raft-stale-entries-under-snapshot`](bugs/raft-stale-entries-under-snapshot.md). A former leader passed on entries that were never committed.
- [`raft-transaction-across-upgrade-seems-to-drop`](bugs/raft-transaction-across-upgrade-seems-to-drop.md). A transaction that was open while the upgrade was finalized seemed to drop every table that it had changed.
- [`raft-unreachable-leader-stays-leader`](bugs/raft-unreachable-leader-stays-leader.md). A leader that nobody could call stayed leader.
- [`raft-worker-exits-at-stopped-catalog`](bugs/raft-worker-exits-at-stopped-catalog.md). A worker that started while the catalog had stopped itself exited.
- [`raft-wrong-clock-stops-restored-catalog`](bugs/raft-wrong-clock-stops-restored-catalog.md). One wrong clock could make a later restore look like a rollback.

### Stored files, repair, drain and backup
- [`backup-export-replaces-other-table`](bugs/backup-export-replaces-other-table.md). The export of one table replaced that of another.
- [`backup-new-function-blocks-rollback`](bugs/backup-new-function-blocks-rollback.md). One SUBPARTITIONED BY with a new function made a rollback impossible.
- [`replica-backup-before-upgrade-keeps-no-files`](bugs/replica-backup-before-upgrade-keeps-no-files.md). The backup from before an upgrade kept no files.
- [`replica-commit-counts-dead-holder`](bugs/replica-commit-counts-dead-holder.md). A job could be done with one of its two copies on a dead worker.
- [`replica-commit-outgrows-log-entry`](bugs/replica-commit-outgrows-log-entry.md). A change of very many files could not be committed.
- [`replica-commit-retries-same-spare`](bugs/replica-commit-retries-same-spare.md). A commit that lacked a replica kept asking the same worker.
- [`replica-concurrent-drains-leave-one-machine`](bugs/replica-concurrent-drains-leave-one-machine.md). Two drains at the same time could leave only one machine.
- [`replica-copy-deadline-starts-again`](bugs/replica-copy-deadline-starts-again.md). The deadline of a third copy started again when all coordinators restarted.
- [`replica-drain-ignores-running-writes`](bugs/replica-drain-ignores-running-writes.md). A drain ended while a job was still writing to the worker.
- [`replica-drain-stuck-on-deletion-vector`](bugs/replica-drain-stuck-on-deletion-vector.md). A drain never ended after another worker was lost.
- [`replica-dropped-for-dropped-copy-before-upgrade`](bugs/replica-dropped-for-dropped-copy-before-upgrade.md). Two good copies could still each be given up for the other, until an upgrade was finalized.
- [`replica-dropped-for-dropped-copy`](bugs/replica-dropped-for-dropped-copy.md). Two good copies could each be given up for the other.
- [`replica-failed-backup-suspends-collection`](bugs/replica-failed-backup-suspends-collection.md). A backup to a wrong path stopped all deletion of files, and did not say so.
- [`replica-full-disk-stops-repair`](bugs/replica-full-disk-stops-repair.md). Files that belonged on a full disk never got their third copy.
- [`replica-good-copies-dropped-for-unverified-ones`](bugs/replica-good-copies-dropped-for-unverified-ones.md). Good copies were deleted in favour of damaged ones.
- [`replica-hung-read-stops-drain`](bugs/replica-hung-read-stops-drain.md). One file whose read hung stopped drains, scrubbing and its whole worker.
- [`replica-hung-write-stalls-drain`](bugs/replica-hung-write-stalls-drain.md). A hung write of a replica stopped its worker, and drains that needed it.
- [`replica-job-drops-copies-unverified`](bugs/replica-job-drops-copies-unverified.md). A job gave up a file's copies in favour of one that it had not read.
- [`replica-large-table-stalls-catalog`](bugs/replica-large-table-stalls-catalog.md). A table of 700,000 files stalled the catalog.
- [`replica-last-copy-dropped-for-unread-holder`](bugs/replica-last-copy-dropped-for-unread-holder.md). A table's last readable copy could be given up for one that nobody had read.
- [`replica-last-copy-never-repaired`](bugs/replica-last-copy-never-repaired.md). A last copy stayed alone while its copyset could not be reached.
- [`replica-leads`](bugs/replica-leads.md). Leads about stored files.
- [`replica-passing-fault-drops-good-copies`](bugs/replica-passing-fault-drops-good-copies.md). A fault that passed could cost a file all its good copies.
- [`replica-rebalance-parts-file-from-vector`](bugs/replica-rebalance-parts-file-from-vector.md). A data file was moved away from its deletion vector.
- [`replica-restore-after-compaction`](bugs/replica-restore-after-compaction.md). Restoring a backup lost tables that the system had compacted.
- [`replica-review`](bugs/replica-review.md). What an independent review of these fixes tried and found.
- [`replica-shared-coordinator-folder`](bugs/replica-shared-coordinator-folder.md). A second coordinator could be started on the folder of a running one.
- [`replica-shared-worker-folder`](bugs/replica-shared-worker-folder.md). Two workers on one folder deleted every copy of a file.
- [`replica-stalled-disks-drop-good-copies`](bugs/replica-stalled-disks-drop-good-copies.md). Disks that stalled together for ten seconds lost all but one good copy of a file.
- [`replica-suspension-bars-returning-copies`](bugs/replica-suspension-bars-returning-copies.md). While deletion was suspended, a file could never return to a worker that it had left.
- [`replica-table-outgrows-its-manifest`](bugs/replica-table-outgrows-its-manifest.md). A table became unreadable once its list of files outgrew one message.
- [`replica-transaction-commits-on-dead-holder`](bugs/replica-transaction-commits-on-dead-holder.md). A transaction's COMMIT counted a copy on a worker that had just died.
- [`replica-undeletable-file-stops-repair`](bugs/replica-undeletable-file-stops-repair.md). One file that could not be deleted stopped all deleting on its worker.
- [`replica-unopenable-file-counts-as-copy`](bugs/replica-unopenable-file-counts-as-copy.md). A replica that could not be opened counted as good.
- [`replica-unreadable-file-keeps-surplus`](bugs/replica-unreadable-file-keeps-surplus.md). A file that no holder could read kept the surplus copies of others from being removed.
- [`replica-unreadable-file-stops-repair`](bugs/replica-unreadable-file-stops-repair.md). One large file that no holder could read stopped the repair of others.
- [`replica-worker-with-many-files-cannot-rejoin`](bugs/replica-worker-with-many-files-cannot-rejoin.md). A worker with over 1.3 million files could never join again.

### Transactions, keys and what a client is told
- [`outcome-rolled-back-write-done-at-version-4`](bugs/outcome-rolled-back-write-done-at-version-4.md). Until an upgrade was finalized, a write that was rolled back showed as done.
- [`outcome-message-key-across-releases`](bugs/outcome-message-key-across-releases.md). A keyed message could be repeated through a coordinator of another release.
- [`outcome-added-layout-fails-append`](bugs/outcome-added-layout-fails-append.md). A transaction that had only appended failed because a second layout was added.
- [`outcome-api-cancel-after-publishing`](bugs/outcome-api-cancel-after-publishing.md). The job API called a published write cancelled.
- [`outcome-api-changes-text`](bugs/outcome-api-changes-text.md). The job API stored U+FFFD for bytes that are not UTF-8, and reported tables as done that ended with their jobs.
- [`outcome-api-ignores-read-only`](bugs/outcome-api-ignores-read-only.md). The job API ignored `transaction_read_only`.
- [`outcome-api-page-after-cancel`](bugs/outcome-api-page-after-cancel.md). After a late cancel, the job API answered a published write's fetch with 55000.
- [`outcome-api-path-refuses-missing-table`](bugs/outcome-api-path-refuses-missing-table.md). Under the search path `pg_temp, public`, a missing table counted as a temporary one.
- [`outcome-api-refusal-hides-outcome`](bugs/outcome-api-refusal-hides-outcome.md). An HTTP job that found no memory was called refused although its key had been committed.
- [`outcome-batch-half-published`](bugs/outcome-batch-half-published.md). A batch of the extended protocol that failed was left half published.
- [`outcome-batch-repeat-taken-for-another`](bugs/outcome-batch-repeat-taken-for-another.md). A repeat of a keyed batch is taken for another job if the batch had failed while its first statement was prepared.
- [`outcome-cancelled-execute-repeat-told-other-job`](bugs/outcome-cancelled-execute-repeat-told-other-job.md). A keyed EXECUTE that was cancelled early was told that its repeat is another job.
- [`outcome-committed-key-told-failed`](bugs/outcome-committed-key-told-failed.md). A committed transaction got a definite error when it was sent again.
- [`outcome-compact-fails-after-its-key`](bugs/outcome-compact-fails-after-its-key.md). A keyed COMPACT got a definite error after its key had been committed.
- [`outcome-copy-differs-at-its-edges`](bugs/outcome-copy-differs-at-its-edges.md). COPY kept a backslash at the very end of its input, and told a missing schema for a missing table.
- [`outcome-cursor-plan-not-charged`](bugs/outcome-cursor-plan-not-charged.md). An open result was not charged for its plan.
- [`outcome-cycle-of-views`](bugs/outcome-cycle-of-views.md). Two sessions could commit a cycle of views.
- [`outcome-drop-user-conflicts-with-itself`](bugs/outcome-drop-user-conflicts-with-itself.md). A transaction that dropped a user failed with 40001, although nobody else had changed anything.
- [`outcome-drop-user-splits-message`](bugs/outcome-drop-user-splits-message.md). A message that failed at or after a DROP USER left the statements before it published.
- [`outcome-error-after-savepoint-then-published`](bugs/outcome-error-after-savepoint-then-published.md). A keyed transaction was published after its repeat had got an error behind a savepoint.
- [`outcome-execute-arguments-and-cursors`](bugs/outcome-execute-arguments-and-cursors.md). EXECUTE converted its arguments by way of text, and cursors outlived a rollback.
- [`outcome-execute-ignores-settings`](bugs/outcome-execute-ignores-settings.md). A keyed EXECUTE was dropped if its arguments read a setting that had changed.
- [`outcome-execute-key-across-upgrade`](bugs/outcome-execute-key-across-upgrade.md). An EXECUTE that was repeated after the upgrade was told that it is another job.
- [`outcome-execute-not-atomic`](bugs/outcome-execute-not-atomic.md). A message that wrote by EXECUTE was not one transaction.
- [`outcome-execute-of-now-told-other-job`](bugs/outcome-execute-of-now-told-other-job.md). The repeat of `EXECUTE p(now())` was told that it is another job.
- [`outcome-failed-copy-leaves-key-open`](bugs/outcome-failed-copy-leaves-key-open.md). A transaction was told that it failed, and an earlier sending was then committed.
- [`outcome-failed-transaction-repeat-told-other-job-at-version-4`](bugs/outcome-failed-transaction-repeat-told-other-job-at-version-4.md). At cluster version 4, the repeat of a failed transaction with one write was taken for another job.
- [`outcome-flush-makes-a-batch`](bugs/outcome-flush-makes-a-batch.md). A single statement became a transaction if a Flush or a Close stood before its Sync.
- [`outcome-http-misleading-outcomes`](bugs/outcome-http-misleading-outcomes.md). The job API answered "done" to statements that do nothing there.
- [`outcome-hunt`](bugs/outcome-hunt.md). What a new hunt in sessions, keys and transactions tried and found.
- [`outcome-key-drops-other-write-at-version-4`](bugs/outcome-key-drops-other-write-at-version-4.md). Until the upgrade was finalized, another write under a used key was still acknowledged and dropped.
- [`outcome-key-drops-other-write`](bugs/outcome-key-drops-other-write.md). A write under a used key was acknowledged and dropped, although it was another write.
- [`outcome-key-ignores-declared-types`](bugs/outcome-key-ignores-declared-types.md). A write under a used key was acknowledged and dropped if only its parameters' types, or the path that `current_schema()` reads, differed.
- [`outcome-key-ignores-resolved-names`](bugs/outcome-key-ignores-resolved-names.md). A write under a used key was dropped if the same text meant another table.
- [`outcome-key-ignores-schema-of-view`](bugs/outcome-key-ignores-schema-of-view.md). A key did not stand for the search path that only a view's `current_schema()` reads.
- [`outcome-key-open-across-upgrade`](bugs/outcome-key-open-across-upgrade.md). The repeat of a transaction that was open while the upgrade was finalized was told that it is another job.
- [`outcome-key-unknown-to-older-coordinator`](bugs/outcome-key-unknown-to-older-coordinator.md). During an upgrade, an older coordinator took the repeat of a transaction for another job.
- [`outcome-keyed-transaction-split`](bugs/outcome-keyed-transaction-split.md). A job key cut a transaction in two.
- [`outcome-last-review`](bugs/outcome-last-review.md). What an independent review of the last fixes tried and found.
- [`outcome-later-review`](bugs/outcome-later-review.md). What an independent review of the later fixes tried and found.
- [`outcome-leads`](bugs/outcome-leads.md). Leads about outcomes.
- [`outcome-listing-write-loses-every-race`](bugs/outcome-listing-write-loses-every-race.md). A write that read a long listing and a busy table failed with 40001.
- [`outcome-lost-job-uses-key`](bugs/outcome-lost-job-uses-key.md). A keyed job that could not be finished without its connection used its key up.
- [`outcome-lost-temporary-table-told-missing`](bugs/outcome-lost-temporary-table-told-missing.md). A job whose temporary table was lost with its coordinator was told that the table does not exist.
- [`outcome-lost-transaction-answers`](bugs/outcome-lost-transaction-answers.md). A lost transaction's queries of the catalogs left out its own tables.
- [`outcome-lost-transaction-export-uses-key`](bugs/outcome-lost-transaction-export-uses-key.md). A keyed transaction whose client left as its COPY to a URL started could never be sent again.
- [`outcome-modes-ignored`](bugs/outcome-modes-ignored.md). READ ONLY and isolation levels were accepted and ignored, and now() moved within a transaction.
- [`outcome-new-key-told-committed`](bugs/outcome-new-key-told-committed.md). While a repeat was open, a job under a new key was told that this key "has been committed".
- [`outcome-new-user-inherits-table`](bugs/outcome-new-user-inherits-table.md). A user who replaced another inherited a table, or lost its grants.
- [`outcome-older-view-reads-null`](bugs/outcome-older-view-reads-null.md). A view from an older release could still read a lost column as NULL.
- [`outcome-overtaken-sending-keeps-temporary-table`](bugs/outcome-overtaken-sending-keeps-temporary-table.md). An overtaken sending that kept a temporary table got 40003 once.
- [`outcome-overtaken-sending-told-unknown`](bugs/outcome-overtaken-sending-told-unknown.md). An overtaken sending got 40003 although it had dropped its staging table.
- [`outcome-overtaken-sending`](bugs/outcome-overtaken-sending.md). A COMMIT succeeded although its writes to temporary tables were lost.
- [`outcome-portal-takes-late-snapshot`](bugs/outcome-portal-takes-late-snapshot.md). A cursor that was opened with Bind saw later changes.
- [`outcome-portals-outlive-their-transaction-state`](bugs/outcome-portals-outlive-their-transaction-state.md). Portals ran in a failed transaction and after a rollback, and READ ONLY could be taken back.
- [`outcome-published-key-told-failed`](bugs/outcome-published-key-told-failed.md). A published job got a definite error when it was sent again.
- [`outcome-query-before-key`](bugs/outcome-query-before-key.md). A published message got a definite error from a query that stood before its key.
- [`outcome-rename-swallows-insert`](bugs/outcome-rename-swallows-insert.md). A confirmed INSERT vanished at the COMMIT of a transaction that renamed its table.
- [`outcome-repeat-cannot-be-described`](bugs/outcome-repeat-cannot-be-described.md). A repeat whose table was gone never got its first outcome through asyncpg.
- [`outcome-repeat-drops-view-without-end`](bugs/outcome-repeat-drops-view-without-end.md). A repeat that could not replace a temporary view tried to drop it without end.
- [`outcome-repeat-leaves-wrong-temporary-table`](bugs/outcome-repeat-leaves-wrong-temporary-table.md). A repeat left a temporary table without the rows that it had confirmed.
- [`outcome-repeat-skips-temporary-writes`](bugs/outcome-repeat-skips-temporary-writes.md). A repeat confirmed writes to temporary tables that it had not made.
- [`outcome-repeat-stopped-by-error`](bugs/outcome-repeat-stopped-by-error.md). After an error, a repeat was told that it was another job, or never reached its outcome.
- [`outcome-repeat-uncovers-published-table`](bugs/outcome-repeat-uncovers-published-table.md). After a repeat, the name of a temporary table could mean a published one.
- [`outcome-repeated-copy-told-failed`](bugs/outcome-repeated-copy-told-failed.md). A published COPY was told that it failed when it was sent again.
- [`outcome-repeated-job-told-table-missing`](bugs/outcome-repeated-job-told-table-missing.md). A published job with parameters was told that its table was missing when it was sent again.
- [`outcome-replaced-user-gets-no-schema`](bugs/outcome-replaced-user-gets-no-schema.md). A message could no longer replace a user and that user's schema, and ROLLBACK TO left a user behind.
- [`outcome-reset-all-drops-key`](bugs/outcome-reset-all-drops-key.md). RESET ALL took the key from its transaction, whose repeat doubled the rows.
- [`outcome-review`](bugs/outcome-review.md). What an independent review of these fixes tried and found.
- [`outcome-rolled-back-transaction-uses-key`](bugs/outcome-rolled-back-transaction-uses-key.md). A pause of its coordinator failed a keyed transaction for good.
- [`outcome-rolled-back-write-stays-done`](bugs/outcome-rolled-back-write-stays-done.md). system.jobs said `done` of a write that was rolled back.
- [`outcome-search-path-not-folded`](bugs/outcome-search-path-not-folded.md). `set_config('search_path', 'SALES', false)` did not find the schema `sales`.
- [`outcome-second-begin-lifts-read-only`](bugs/outcome-second-begin-lifts-read-only.md). A second BEGIN made a read-only transaction writable.
- [`outcome-set-config-lifts-read-only`](bugs/outcome-set-config-lifts-read-only.md). `set_config` made a read-only transaction writable.
- [`outcome-settings-outlive-scope`](bugs/outcome-settings-outlive-scope.md). A setting that should have ended stayed in force.
- [`outcome-shared-view-fails-renames`](bugs/outcome-shared-view-fails-renames.md). Two transactions that changed different tables conflicted if one view read both.
- [`outcome-stale-prepared-statement`](bugs/outcome-stale-prepared-statement.md). After its table changed, a prepared statement returned values under other names, and stored garbage.
- [`outcome-system-query-mixes-moments`](bugs/outcome-system-query-mixes-moments.md). A statement that named a system table could see half of a COMMIT in ordinary tables.
- [`outcome-system-split-fails-transaction`](bugs/outcome-system-split-fails-transaction.md). The system's own split of a range failed a transaction.
- [`outcome-temporary-view-does-not-stop-drop`](bugs/outcome-temporary-view-does-not-stop-drop.md). Another session's temporary view did not stop a DROP.
- [`outcome-timeout-forgotten-at-takeover`](bugs/outcome-timeout-forgotten-at-takeover.md). A write that was taken over lost its `statement_timeout`.
- [`outcome-transaction-copy-behind-listing`](bugs/outcome-transaction-copy-behind-listing.md). In a transaction, a query with a system table could still see half of a COMMIT.
- [`outcome-twin-failure-told-unknown`](bugs/outcome-twin-failure-told-unknown.md). Of two sendings that failed at the same moment, one was told that the other "is still running".
- [`outcome-undone-statement-fails-commit`](bugs/outcome-undone-statement-fails-commit.md). A write that had failed still made its transaction conflict over its table.
- [`outcome-view-loses-folded-column`](bugs/outcome-view-loses-folded-column.md). A column that a view needed could be dropped, and was then read as NULL.
- [`outcome-view-made-during-column-change`](bugs/outcome-view-made-during-column-change.md). A view that was created during a change of its table's columns read other columns, or none.
- [`outcome-view-reads-namesake`](bugs/outcome-view-reads-namesake.md). A view read another table, which had been given the name of its dropped input.
- [`outcome-view-reads-other-column`](bugs/outcome-view-reads-other-column.md). A private view read another column after another session's renames.
- [`outcome-wrong-clock-forgets-key`](bugs/outcome-wrong-clock-forgets-key.md). A coordinator whose clock was a day ahead did not know a repeat.

### `stowage run` and `stowage sql`
- [`command-cli-mangles-arguments`](bugs/command-cli-mangles-arguments.md). Arguments lost their text without a locale.
- [`command-import-misplaces-folder-column`](bugs/command-import-misplaces-folder-column.md). An import put a folder's value into another column.
- [`command-import-rewrites-path`](bugs/command-import-rewrites-path.md). `import` read another file than the one named, or took a column from the working folder.
- [`command-night-repeats-after-upgrade`](bugs/command-night-repeats-after-upgrade.md). A night that the release before had begun was run again in full.
- [`command-review`](bugs/command-review.md). What an independent review of these fixes tried and found.
- [`command-run-calls-unknown-failed`](bugs/command-run-calls-unknown-failed.md). `stowage run` reported an unknown outcome as a failure.
- [`command-run-cannot-resume`](bugs/command-run-cannot-resume.md). `stowage run --night` could not resume some nights.
- [`command-run-destroys-before-reading`](bugs/command-run-destroys-before-reading.md). `stowage run` moved a backup behind what destroyed its rows.
- [`command-run-drops-statements`](bugs/command-run-drops-statements.md). `stowage run` dropped statements without a word.
- [`command-run-ignores-transactions`](bugs/command-run-ignores-transactions.md). `stowage run` ignored BEGIN and COMMIT, and destroyed the input of a failed job.
- [`command-run-keeps-corrected-failure`](bugs/command-run-keeps-corrected-failure.md). A failed job whose only correction was an earlier statement failed again.
- [`command-run-misses-linked-folder`](bugs/command-run-misses-linked-folder.md). `run` did not order a file's reader after its writer if one of them used a link.
- [`command-run-misses-some-paths`](bugs/command-run-misses-some-paths.md). `stowage run` did not order the jobs of a path that begins with a sign, or of a link to a new folder.
- [`command-run-misses-view-inputs`](bugs/command-run-misses-view-inputs.md). `stowage run` started a job before the table under its view was written.
- [`command-run-new-table-before-done-insert`](bugs/command-run-new-table-before-done-insert.md). A resumed night reported success although a new table should have got the rows of a job that was done.
- [`command-run-overtakes-unknown`](bugs/command-run-overtakes-unknown.md). `stowage run` added rows that a job of unknown outcome might still read.
- [`command-run-reads-after-rebuild`](bugs/command-run-reads-after-rebuild.md). `stowage run` moved a reader behind a table that is made from its own rows.
- [`command-run-reads-iceberg-too-early`](bugs/command-run-reads-iceberg-too-early.md). `run` did not wait for a later file that creates an Iceberg table.
- [`command-run-reads-too-early`](bugs/command-run-reads-too-early.md). `stowage run` started a job before one whose work it read.
- [`command-run-reformatted-transaction`](bugs/command-run-reformatted-transaction.md). A night could not be resumed after a finished transaction had been reformatted.
- [`command-run-repeats-night`](bugs/command-run-repeats-night.md). `stowage run --night` repeated finished jobs.
- [`command-run-repeats-output-in-doubt`](bugs/command-run-repeats-output-in-doubt.md). A resumed night could run a job again whose output may exist.
- [`command-run-repeats-reading-transaction`](bugs/command-run-repeats-reading-transaction.md). A night could not be resumed if one of its transactions only read.
- [`command-run-resumed-reader-sees-later-rows`](bugs/command-run-resumed-reader-sees-later-rows.md). A corrected job of a resumed night read rows that a later INSERT had added.
- [`command-run-skips-respelled-job`](bugs/command-run-skips-respelled-job.md). A resumed night called a job done whose spelling and search path had both changed.
- [`command-run-takes-pattern-for-url`](bugs/command-run-takes-pattern-for-url.md). `stowage run` took a regular expression for the root folder.
- [`command-run-takes-shared-pattern-for-url`](bugs/command-run-takes-shared-pattern-for-url.md). `stowage run` took every text of an export that looks like a path for its target.
- [`command-sql-drops-writes`](bugs/command-sql-drops-writes.md). `stowage sql` dropped rows and reported success.
- [`command-sql-ignores-write-errors`](bugs/command-sql-ignores-write-errors.md). `stowage sql` ignored output that it could not write.
- [`command-sql-leaves-transaction-open`](bugs/command-sql-leaves-transaction-open.md). `stowage sql` reported success for writes that it never committed.
- [`command-sql-rolls-back-with`](bugs/command-sql-rolls-back-with.md). `stowage sql` rolled back a change that begins with WITH.
- [`command-takes-client-time-zone`](bugs/command-takes-client-time-zone.md). `stowage sql` and `run` took the time zone of the client's machine.

### Running jobs
- [`job-aggregate-over-spilled-join-fills-heap`](bugs/job-aggregate-over-spilled-join-fills-heap.md). A GROUP BY over a join that spills filled the heap.
- [`job-compact-does-not-erase`](bugs/job-compact-does-not-erase.md). COMPACT left deleted rows on disk.
- [`job-compact-fails-on-dropped-join`](bugs/job-compact-fails-on-dropped-join.md). COMPACT failed if a stored join was dropped meanwhile.
- [`job-compact-files-share-no-holder`](bugs/job-compact-files-share-no-holder.md). COMPACT failed for good if no worker had all the files of one task.
- [`job-compact-misses-renamed-rewritten-partner`](bugs/job-compact-misses-renamed-rewritten-partner.md). COMPACT leaves deleted rows in a stored join whose partner has been both renamed and rewritten.
- [`job-compact-misses-stored-joins`](bugs/job-compact-misses-stored-joins.md). COMPACT left deleted rows in a stored join, within a transaction or after a rename.
- [`job-compact-then-rename-keeps-rows`](bugs/job-compact-then-rename-keeps-rows.md). If a transaction compacts a table and then renames or moves it, a stored join of another table keeps the deleted rows on disk.
- [`job-compact-then-schema-rename-keeps-rows`](bugs/job-compact-then-schema-rename-keeps-rows.md). If a transaction compacted a table and then renamed its schema, a stored join kept the deleted rows on disk.
- [`job-compact-transaction-pulls-file-back`](bugs/job-compact-transaction-pulls-file-back.md). An open transaction undid the repair that brings a task's files together.
- [`job-compaction-insists-on-one-worker`](bugs/job-compaction-insists-on-one-worker.md). COMPACT failed or hung while one worker had a fault, although every file had other holders.
- [`job-compaction-reorders-table`](bugs/job-compaction-reorders-table.md). Compaction changed the order of a table made with ORDER BY.
- [`job-copy-fails-on-one-broken-link`](bugs/job-copy-fails-on-one-broken-link.md). One broken link failed every large COPY.
- [`job-copy-waits-for-hung-worker`](bugs/job-copy-waits-for-hung-worker.md). A COPY waited for ever for a worker whose cores were blocked.
- [`job-drop-column-reorders-table`](bugs/job-drop-column-reorders-table.md). An ordered table was read out of order after a split and the drop of its last key.
- [`job-exists-cross-joins`](bugs/job-exists-cross-joins.md). An EXISTS over two tables that are linked through the outer row ran as a cross join.
- [`job-false-coordinator-deaths-fail-job`](bugs/job-false-coordinator-deaths-fail-job.md). Coordinators that were wrongly declared dead failed an innocent job.
- [`job-false-deaths-fail-job`](bugs/job-false-deaths-fail-job.md). Wrong declarations of death failed an innocent job.
- [`job-files-not-counted`](bugs/job-files-not-counted.md). The limit on a job's files counted partitions.
- [`job-freezing-job-taken-over-for-ever`](bugs/job-freezing-job-taken-over-for-ever.md). A job that only froze its coordinators was taken over without end.
- [`job-garbled-call-number-swaps-replies`](bugs/job-garbled-call-number-swaps-replies.md). One changed bit in a reply's header gave a query another job's rows, or made it hang.
- [`job-garbled-reply-loses-rows`](bugs/job-garbled-reply-loses-rows.md). A garbled reply between workers made a query leave out rows.
- [`job-hung-disk-hangs-copy`](bugs/job-hung-disk-hangs-copy.md). A COPY never ended if the disk under one of its chunks hung.
- [`job-hung-disk-hangs-job`](bugs/job-hung-disk-hangs-job.md). A job of one task never ended if its disk hung.
- [`job-hung-task-keeps-its-core`](bugs/job-hung-task-keeps-its-core.md). A task whose disk hung kept its core after its job had ended.
- [`job-join-with-empty-input-runs-on`](bugs/job-join-with-empty-input-runs-on.md). A join with an empty input still computed its other one.
- [`job-leads`](bugs/job-leads.md). Leads on jobs.
- [`job-link-drops-large-packets`](bugs/job-link-drops-large-packets.md). A link that dropped only large packets stalled a job for three minutes.
- [`job-many-exchanges-fill-heap`](bugs/job-many-exchanges-fill-heap.md). A join of nine small tables with many partitions filled the heap of every worker.
- [`job-many-jobs-requests-fill-heap`](bugs/job-many-jobs-requests-fill-heap.md). The exchanges of many small joins together filled every worker's heap.
- [`job-many-updates-lose-races`](bugs/job-many-updates-lose-races.md). UPDATEs failed with 40001 only because many were sent at once.
- [`job-merge-real-zero`](bugs/job-merge-real-zero.md). A MERGE on a REAL key overwrote -0 with 0.
- [`job-moved-table-told-missing`](bugs/job-moved-table-told-missing.md). A table that moved within the search path was said to be missing.
- [`job-moved-table-misses-comment`](bugs/job-moved-table-misses-comment.md). COMMENT, GRANT and RENAME were told that a table was missing while it moved within the search path.
- [`access-shared-name-taken-first`](bugs/access-shared-name-taken-first.md). In a cluster where everybody could take names, a user who posed as a colleague received rows.
- [`outcome-commit-undoes-erasure-and-layout`](bugs/outcome-commit-undoes-erasure-and-layout.md). A COMMIT undid another session's new definition of a layout, and its erasure of deleted rows.
- [`job-node-freezes-without-carriers`](bugs/job-node-freezes-without-carriers.md). A node could freeze for good while it loaded a class.
- [`job-one-broken-link-fails-writes`](bugs/job-one-broken-link-fails-writes.md). One broken link failed every write with a full exchange.
- [`job-ordered-table-read-out-of-order`](bugs/job-ordered-table-read-out-of-order.md). A table made with ORDER BY was read out of order.
- [`job-output-of-spilled-join-fills-heap`](bugs/job-output-of-spilled-join-fills-heap.md). The output of a join that spills filled the heap of a worker with an idle core.
- [`job-partitions-multiply`](bugs/job-partitions-multiply.md). A small table's partitions multiply each time that it is replaced by a copy of itself.
- [`job-rename-stalls-automatic-layouts`](bugs/job-rename-stalls-automatic-layouts.md). Renaming a table into the place of a join's partner stopped all automatic layouts.
- [`job-result-not-recomputed`](bugs/job-result-not-recomputed.md). A query failed if a worker was lost while its rows were being read.
- [`job-review`](bugs/job-review.md). What an independent review of these fixes tried and found.
- [`job-running-copy-fills-other-columns`](bugs/job-running-copy-fills-other-columns.md). A running COPY stored its values in other columns if the table's columns were changed.
- [`job-running-copy-fills-replaced-table`](bugs/job-running-copy-fills-replaced-table.md). A running COPY still filled other columns of a table that was replaced and then altered.
- [`job-second-layout-reorders-export`](bugs/job-second-layout-reorders-export.md). A second layout changed the order in which an ordered table was exported.
- [`job-shrunk-capacity-has-no-spare-places`](bugs/job-shrunk-capacity-has-no-spare-places.md). One user's endless jobs still starved the others once a coordinator's capacity had shrunk.
- [`job-sorted-write-fills-heap`](bugs/job-sorted-write-fills-heap.md). A write of many partitions, sorted by a long text, filled the heap.
- [`job-split-after-drop-reorders-table`](bugs/job-split-after-drop-reorders-table.md). An ordered table was read out of order after the drop of its last key and then a split.
- [`job-stored-join-self-join`](bugs/job-stored-join-self-join.md). A stored join broke a query that reads one of its tables twice.
- [`job-system-query-loses-its-files`](bugs/job-system-query-loses-its-files.md). A query that also read a system table lost its files to compaction, or to a DROP.
- [`job-system-query-waits-for-jobs`](bugs/job-system-query-waits-for-jobs.md). A query of system tables that also read an ordinary table waited behind running jobs.
- [`job-top-n-fills-heap`](bugs/job-top-n-fills-heap.md). ORDER BY with LIMIT filled the heap if its first rows were long.
- [`job-transactions-starve-update`](bugs/job-transactions-starve-update.md). An UPDATE failed with 40001 while another client appended to its table in transactions.
- [`job-unwritable-worker-fails-updates`](bugs/job-unwritable-worker-fails-updates.md). One worker that could not write failed every large UPDATE.
- [`job-update-of-many-files-fills-heap`](bugs/job-update-of-many-files-fills-heap.md). An UPDATE of a table with thousands of small files fills the heaps of the workers.
- [`job-watchdog-ends-full-worker`](bugs/job-watchdog-ends-full-worker.md). The watchdog of carriers could end a worker whose heap was full for a moment.
- [`job-window-string-agg-fills-heap`](bugs/job-window-string-agg-fills-heap.md). string_agg over a window filled the heap.
- [`job-worker-that-cannot-call-fails-jobs`](bugs/job-worker-that-cannot-call-fails-jobs.md). A worker that could not call the others had the healthy ones given up.
- [`job-worker-with-full-heap-lingers`](bugs/job-worker-with-full-heap-lingers.md). A worker with a full heap neither worked nor ended.

### External files and Iceberg
- [`external-busy-machine-refuses-import`](bugs/external-busy-machine-refuses-import.md). A query of more than 900 files was refused because its coordinator was busy.
- [`external-cancelled-export-unknown-for-good`](bugs/external-cancelled-export-unknown-for-good.md). CANCEL JOB left the key of a COPY at 40003 for ever.
- [`external-concurrent-overwrites`](bugs/external-concurrent-overwrites.md). Two COPYs with OVERWRITE deleted each other's markers.
- [`external-consumed-output-published-again`](bugs/external-consumed-output-published-again.md). A COPY to a folder was delivered twice if a consumer took `_SUCCESS` too, and the coordinator died.
- [`external-copy-discards-other-jobs-file`](bugs/external-copy-discards-other-jobs-file.md). A COPY to one file discarded other jobs' pending files.
- [`external-copy-error-although-published`](bugs/external-copy-error-although-published.md). A COPY reported a definite error although it had replaced the old output.
- [`external-copy-needs-hard-links`](bugs/external-copy-needs-hard-links.md). A COPY to a folder failed in a file system without hard links.
- [`external-copy-unknown-for-good`](bugs/external-copy-unknown-for-good.md). A short outage of the store left a COPY's key at 40003 for ever.
- [`external-csv-taken-for-other-format`](bugs/external-csv-taken-for-other-format.md). CSV that started with `PAR1` or a bracket was refused, and a first value lost its U+FEFF.
- [`external-damaged-footer-kills-coordinator`](bugs/external-damaged-footer-kills-coordinator.md). One wrong byte in a footer's length killed the coordinator.
- [`external-declared-char-keeps-spaces`](bugs/external-declared-char-keeps-spaces.md). A column of files that was declared CHAR(n) matched no condition, and a NUMERIC showed 16 places.
- [`external-declared-columns-read-as-null`](bugs/external-declared-columns-read-as-null.md). A declared column was read as NULL although the files had it.
- [`external-delta-table-read-by-glob`](bugs/external-delta-table-read-by-glob.md). A Delta Lake table was read with its deleted rows when named by a glob or a partition.
- [`external-dictionary-copied-for-each-row`](bugs/external-dictionary-copied-for-each-row.md). A small Parquet file with a long repeated text filled the heap.
- [`external-emptied-folder-confirmed`](bugs/external-emptied-folder-confirmed.md). A COPY was confirmed with a part of its files and no marker, if somebody emptied its folder while they appeared.
- [`external-empty-csv-cannot-be-read`](bugs/external-empty-csv-cannot-be-read.md). The CSV that a COPY of no rows had written could not be read back.
- [`external-export-not-synced`](bugs/external-export-not-synced.md). A COPY to a file system was confirmed before its last steps were on disk.
- [`external-false-claim-fails-job`](bugs/external-false-claim-fails-job.md). A task that acted on a false claim failed a job that was right.
- [`external-finalizing-hides-publication`](bugs/external-finalizing-hides-publication.md). After an upgrade was finalized, a job that had published could end with a definite error.
- [`external-folder-listed-twice`](bugs/external-folder-listed-twice.md). Two calls with one URL read different files.
- [`external-folder-named-incomplete`](bugs/external-folder-named-incomplete.md). A COPY into a folder called _INCOMPLETE made another's confirmed output unreadable.
- [`external-full-disk-spoils-export`](bugs/external-full-disk-spoils-export.md). A COPY that could not write its marker made the earlier output unreadable.
- [`external-glob-reads-half-published`](bugs/external-glob-reads-half-published.md). A glob read a part of the output of a COPY.
- [`external-gzip-rest-ignored`](bugs/external-gzip-rest-ignored.md). Damage at the start of a gzip member dropped all later rows.
- [`external-hunt`](bugs/external-hunt.md). What a new hunt in external files tried and found.
- [`external-iceberg-append-spoils-partitions`](bugs/external-iceberg-append-spoils-partitions.md). An INSERT into an Iceberg table made other rows vanish, after a column that once partitioned it was dropped.
- [`external-iceberg-as-of-drops-offset`](bugs/external-iceberg-as-of-drops-offset.md). `as_of` dropped the offset of a time.
- [`external-iceberg-bucket-name-taken`](bugs/external-iceberg-bucket-name-taken.md). An Iceberg table could not be bucketed by `k` if it had a column `k_bucket`.
- [`external-iceberg-commit-then-deletes-files`](bugs/external-iceberg-commit-then-deletes-files.md). An Iceberg INSERT deleted the files of its own snapshot.
- [`external-iceberg-deletes-kill-coordinator`](bugs/external-iceberg-deletes-kill-coordinator.md). Many position delete files filled the heap of the coordinator.
- [`external-iceberg-equality-deletes`](bugs/external-iceberg-equality-deletes.md). Equality deletes removed the wrong rows for two kinds of key.
- [`external-iceberg-expired-snapshot-appended-twice`](bugs/external-iceberg-expired-snapshot-appended-twice.md). An Iceberg INSERT was appended twice once its snapshot had been expired.
- [`external-iceberg-extreme-bound-skips-files`](bugs/external-iceberg-extreme-bound-skips-files.md). A condition with a constant at the end of its type's range skipped all files of an Iceberg table.
- [`external-iceberg-file-appended-twice`](bugs/external-iceberg-file-appended-twice.md). A data file that an Iceberg table listed twice got the deletes of only one entry.
- [`external-iceberg-namesake-in-file-without-ids`](bugs/external-iceberg-namesake-in-file-without-ids.md). A new Iceberg column got the values of an older one of its name.
- [`external-iceberg-old-snapshot-refused`](bugs/external-iceberg-old-snapshot-refused.md). An old Iceberg snapshot could not be read once a partition had the name that another column had then.
- [`external-iceberg-time-travel-pruning`](bugs/external-iceberg-time-travel-pruning.md). Time travel skipped files by the bounds of another column.
- [`external-iceberg-two-locations`](bugs/external-iceberg-two-locations.md). One job read two snapshots of an Iceberg table through two locations.
- [`external-iceberg-two-snapshots`](bugs/external-iceberg-two-snapshots.md). One job read two snapshots of an Iceberg table.
- [`external-iceberg-uuid-lost`](bugs/external-iceberg-uuid-lost.md). A new Iceberg table stored none of a UUID column.
- [`external-iceberg-wide-truncation-hides-rows`](bugs/external-iceberg-wide-truncation-hides-rows.md). Other engines missed rows that an INSERT wrote under a truncation of integers to more than 2^30.
- [`external-iceberg-wide-truncation-skips-files`](bugs/external-iceberg-wide-truncation-skips-files.md). Files were skipped in an Iceberg table whose integers are truncated to more than a billion.
- [`external-import-reads-incomplete-folder`](bugs/external-import-reads-incomplete-folder.md). The client's import read a folder with `_INCOMPLETE`.
- [`external-import-refuses-carriage-returns`](bugs/external-import-refuses-carriage-returns.md). `stowage import` refused a local CSV file whose lines end with carriage returns.
- [`external-input-silently-changed`](bugs/external-input-silently-changed.md). Five kinds of input were loaded with other values, rows or columns.
- [`external-int96-saturates`](bugs/external-int96-saturates.md). An INT96 timestamp out of range was read as another.
- [`external-last-review`](bugs/external-last-review.md). What an independent review of the last fixes tried and found.
- [`external-later-review`](bugs/external-later-review.md). What an independent review of the later fixes tried and found.
- [`external-leads`](bugs/external-leads.md). Leads about external files.
- [`external-lost-answer-fails-write`](bugs/external-lost-answer-fails-write.md). One lost answer of an S3 store failed a COPY to a folder or an Iceberg write with 58P01.
- [`external-mark-hidden-by-outage`](bugs/external-mark-hidden-by-outage.md). A passing failure of S3 could end a published COPY with "its output may exist".
- [`external-may-exist`](bugs/external-may-exist.md). A write outside the cluster could end with "its output may exist".
- [`external-old-job-writes-outside-again`](bugs/external-old-job-writes-outside-again.md). A restored catalog ran an old COPY again.
- [`external-other-format-read-as-nulls`](bugs/external-other-format-read-as-nulls.md). A file that was no CSV was read as rows of NULLs, or as none.
- [`external-output-not-synced`](bugs/external-output-not-synced.md). New folders, and the file of `stowage export`, were not synced.
- [`external-overlapping-urls-listed-apart`](bugs/external-overlapping-urls-listed-apart.md). A folder and a glob in it gave one job different files.
- [`external-paused-coordinator-overwrites`](bugs/external-paused-coordinator-overwrites.md). A paused coordinator replaced newer output when it woke.
- [`external-pending-file-taken`](bugs/external-pending-file-taken.md). A COPY to a single file was confirmed although somebody had deleted its pending file.
- [`external-planning-ignores-timeout`](bugs/external-planning-ignores-timeout.md). Planning that waited for a silent store could not be cancelled.
- [`external-planning-many-files`](bugs/external-planning-many-files.md). Planning a folder of thousands of files took far more than 3 seconds.
- [`external-provisional-table-left`](bugs/external-provisional-table-left.md). An Iceberg CREATE TABLE that failed after a takeover could leave its provisional table in a JDBC catalog.
- [`external-review`](bugs/external-review.md). What an independent review of these fixes tried and found.
- [`external-shared-prefixes-fill-heap`](bugs/external-shared-prefixes-fill-heap.md). A page of a few kilobytes decoded to more than the heap.
- [`external-short-chunk-hangs-workers`](bugs/external-short-chunk-hangs-workers.md). One small damaged Parquet file stopped every worker.
- [`external-silent-store-stalls-iceberg`](bugs/external-silent-store-stalls-iceberg.md). A silent store held up the Iceberg tables of all other locations.
- [`external-slow-planning-refuses-import`](bugs/external-slow-planning-refuses-import.md). The limit on the time of planning refused imports, and jobs that were taken over.
- [`external-store-ignores-conditions`](bugs/external-store-ignores-conditions.md). A store that ignores `If-Match` let a late request delete `_SUCCESS`.
- [`external-taken-file-published-again`](bugs/external-taken-file-published-again.md). A COPY to a single file runs again if its coordinator dies as the file appears, and another system takes the file away before the takeover.
- [`external-taken-folder-published-again`](bugs/external-taken-folder-published-again.md). A COPY to a folder ran again if its files were taken or replaced just as they had appeared.
- [`external-takeover-applies-copy-twice`](bugs/external-takeover-applies-copy-twice.md). A COPY that rewrote what it read was applied twice.
- [`external-three-urls-read-half-a-copy`](bugs/external-three-urls-read-half-a-copy.md). A job with three URLs in one folder could read half of a COPY.
- [`external-touched-file-confirmed`](bugs/external-touched-file-confirmed.md). A COPY was confirmed with the old file, if somebody had touched that and deleted the pending one.
- [`external-touched-file-taken-for-output`](bugs/external-touched-file-taken-for-output.md). A COPY was confirmed because somebody had touched the file that it was to replace.
- [`external-two-clusters-one-folder`](bugs/external-two-clusters-one-folder.md). Two COPYs that no catalog kept apart left a confirmed folder unreadable.
- [`external-unsynced-file-confirmed`](bugs/external-unsynced-file-confirmed.md). A COPY to a single file was confirmed although its folder could not be synced.

### SQL's values
- [`sql-old-view-lists-former-type`](bugs/sql-old-view-lists-former-type.md). A view of an earlier release was listed with its former types.
- [`sql-abs-taken-for-a-product`](bugs/sql-abs-taken-for-a-product.md). An absolute value could fail as a product that is too small.
- [`sql-asyncpg-float-beside-numeric-fails`](bugs/sql-asyncpg-float-beside-numeric-fails.md). A float from asyncpg failed beside any NUMERIC.
- [`sql-asyncpg-round-refuses-float`](bugs/sql-asyncpg-round-refuses-float.md). `round($1, 2)` failed for a float from asyncpg.
- [`sql-bitwise-not-precedence`](bugs/sql-bitwise-not-precedence.md). `~a & b` was `~(a & b)`.
- [`sql-catalog-queries-compare-and-group-wrongly`](bugs/sql-catalog-queries-compare-and-group-wrongly.md). Queries of the catalogs, and the arguments of EXECUTE, compared, summed and grouped otherwise than jobs.
- [`sql-catalog-queries-differ`](bugs/sql-catalog-queries-differ.md). Queries of the catalogs accepted ungrouped columns.
- [`sql-catalog-query-sees-half-a-commit`](bugs/sql-catalog-query-sees-half-a-commit.md). A query of information_schema could see half of another session's COMMIT.
- [`sql-catalog-results-in-utc`](bugs/sql-catalog-results-in-utc.md). A query of the catalogs showed instants in UTC.
- [`sql-char-is-not-padded`](bugs/sql-char-is-not-padded.md). Trailing spaces counted in a CHAR(n).
- [`sql-char-loses-padding`](bugs/sql-char-loses-padding.md). A CHAR(n) lost its padding beside other text and in queries of the catalogs, and a plain VARCHAR was compared with it as TEXT.
- [`sql-computed-column-refused-in-interval`](bugs/sql-computed-column-refused-in-interval.md). A computed DECIMAL column could no longer count days or months.
- [`sql-computed-value-forgets-its-type`](bugs/sql-computed-value-forgets-its-type.md). A deviation under COALESCE rounded halves down, and max of a CHAR(n) limited later writes.
- [`sql-create-from-stdin-drops-constraints`](bugs/sql-create-from-stdin-drops-constraints.md). CREATE TABLE FROM STDIN forgot its constraints.
- [`sql-create-index-search-path`](bugs/sql-create-index-search-path.md). CREATE INDEX failed under a search path.
- [`sql-ctas-rounds-later-writes`](bugs/sql-ctas-rounds-later-writes.md). A DECIMAL column of CREATE TABLE AS rounded later writes.
- [`sql-current-schema-is-public`](bugs/sql-current-schema-is-public.md). current_schema() was always public in a job.
- [`sql-custom-setting-reads-empty`](bugs/sql-custom-setting-reads-empty.md). A client's own setting read as an empty text.
- [`sql-date-widened-without-zone`](bugs/sql-date-widened-without-zone.md). date_trunc, date_bin and generate_series of DATEs ignored the zone.
- [`sql-decimal-join-overflows`](bugs/sql-decimal-join-overflows.md). A join of DECIMALs of very different scales overflowed.
- [`sql-decimal-math-in-doubles`](bugs/sql-decimal-math-in-doubles.md). Functions of exact numbers rounded their arguments.
- [`sql-default-ignores-its-type`](bugs/sql-default-ignores-its-type.md). The type of a DEFAULT was ignored.
- [`sql-default-time-zone`](bugs/sql-default-time-zone.md). A DEFAULT ignored a SET TIME ZONE in the same message.
- [`sql-documented-differences`](bugs/sql-documented-differences.md). Documented differences gave other values without an error.
- [`sql-drop-of-catalog-table-loses-races`](bugs/sql-drop-of-catalog-table-loses-races.md). DROP TABLE pg_class was tried 64 times, and failed as a lost race.
- [`sql-drop-subpartition-takes-other-rows`](bugs/sql-drop-subpartition-takes-other-rows.md). DROP SUBPARTITION dropped the rows of another value, or none of a CHAR(n).
- [`sql-edge-arguments-differ`](bugs/sql-edge-arguments-differ.md). Four forms at the edge gave another value than PostgreSQL.
- [`sql-execute-ignores-time-zone`](bugs/sql-execute-ignores-time-zone.md). EXECUTE read its arguments in UTC.
- [`sql-files-round-plain-numeric`](bugs/sql-files-round-plain-numeric.md). Files were still rounded on their way into a NUMERIC without a scale.
- [`sql-grouping-key-not-recognized`](bugs/sql-grouping-key-not-recognized.md). A key of GROUP BY was not recognized in the select list, so a query was refused or its subtotals were NULL.
- [`sql-high-power-cast-is-refused`](bugs/sql-high-power-cast-is-refused.md). A high power that became a DOUBLE was refused if it was tiny, or a key of GROUP BY.
- [`sql-high-power-overflows-before-its-cast`](bugs/sql-high-power-overflows-before-its-cast.md). A high power overflowed although the query wanted a DOUBLE.
- [`sql-huge-column-takes-spare-places`](bugs/sql-huge-column-takes-spare-places.md). A huge number in any column of a query's tables took the spare places of all its sums.
- [`sql-hunt`](bugs/sql-hunt.md). What a new hunt in SQL tried and found.
- [`sql-interval-days-become-hours`](bugs/sql-interval-days-become-hours.md). A day became 24 hours in CASE, aggregates and windows.
- [`sql-interval-fractions-differ`](bugs/sql-interval-fractions-differ.md). Fractions of an INTERVAL, and elements of a jsonb scalar, differed.
- [`sql-interval-hours-become-days`](bugs/sql-interval-hours-become-days.md). Hours wrapped at 24.
- [`sql-interval-literal-misread`](bugs/sql-interval-literal-misread.md). The standard's forms of an INTERVAL were read as seconds.
- [`sql-jdbc-rounds-to-earlier-scale`](bugs/sql-jdbc-rounds-to-earlier-scale.md). JDBC rounded a statement's numbers to the scale of its fifth run.
- [`sql-jsonb-acts-as-text`](bugs/sql-jsonb-acts-as-text.md). jsonb was compared and joined as text.
- [`sql-jsonb-with-places-is-no-integer`](bugs/sql-jsonb-with-places-is-no-integer.md). A jsonb number with places could not be cast to an integer.
- [`sql-last-fixes-review`](bugs/sql-last-fixes-review.md). An attempt to break thirteen fixes of SQL and of the commands.
- [`sql-last-review`](bugs/sql-last-review.md). What an independent review of the last fixes tried and found.
- [`sql-later-review`](bugs/sql-later-review.md). What an independent review of the later fixes tried and found.
- [`sql-leads`](bugs/sql-leads.md). Leads on SQL.
- [`sql-missing-schema-has-other-code`](bugs/sql-missing-schema-has-other-code.md). DROP and ALTER in a schema that does not exist failed with 42P01, where PostgreSQL gives 3F000.
- [`sql-missing-table-taken-for-system-table`](bugs/sql-missing-table-taken-for-system-table.md). Under a path of only `pg_temp`, a missing table was taken for a system table.
- [`sql-month-of-dates-depends-on-zone`](bugs/sql-month-of-dates-depends-on-zone.md). DROP SUBPARTITION of a month of DATEs did nothing in another zone.
- [`sql-nested-aggregate-internal-error`](bugs/sql-nested-aggregate-internal-error.md). An outer aggregate within another failed with XX000.
- [`sql-odd-texts-differ`](bugs/sql-odd-texts-differ.md). A few odd texts and casts gave another value than in PostgreSQL.
- [`sql-old-subpartitions-hide-rows`](bugs/sql-old-subpartitions-hide-rows.md). Subpartitions of the release before hid rows once their function had been corrected.
- [`sql-old-view-cannot-be-replaced`](bugs/sql-old-view-cannot-be-replaced.md). A view of the release before could not be replaced by its own text.
- [`sql-operands-keep-their-type`](bugs/sql-operands-keep-their-type.md). USING, NULLIF, lists, arrays and parameters gave a value another type than PostgreSQL does.
- [`sql-parameter-fails-its-description`](bugs/sql-parameter-fails-its-description.md). A statement with a parameter as a unit, a format or a window's number could not be prepared.
- [`sql-parameter-has-another-type`](bugs/sql-parameter-has-another-type.md). A parameter had another type than in PostgreSQL in round, in windows and as an array.
- [`sql-parameter-is-typed-at-each-use`](bugs/sql-parameter-is-typed-at-each-use.md). A parameter beside a CHAR(n) had another type than in PostgreSQL.
- [`sql-parameter-used-twice-is-cut`](bugs/sql-parameter-used-twice-is-cut.md). A parameter that was written to two columns was cut to the type of the first.
- [`sql-plain-numeric-drops-digits`](bugs/sql-plain-numeric-drops-digits.md). NUMERIC without a scale dropped digits.
- [`sql-product-of-few-places-vanishes`](bugs/sql-product-of-few-places-vanishes.md). A product of two NUMERICs with few places was rounded to those.
- [`sql-product-of-root-overflows`](bugs/sql-product-of-root-overflows.md). A product of a root overflowed at 1e15, and a variance could not be stored in a plain NUMERIC.
- [`sql-product-taken-for-quotient`](bugs/sql-product-taken-for-quotient.md). A stored product with exactly 16 places was rounded like a quotient.
- [`sql-rare-readings-differ`](bugs/sql-rare-readings-differ.md). Five rare forms gave another value than PostgreSQL.
- [`sql-rare-statements-differ`](bugs/sql-rare-statements-differ.md). Three rare statements ended otherwise than in PostgreSQL.
- [`sql-real-in-list`](bugs/sql-real-in-list.md). IN with a REAL compared DOUBLEs.
- [`sql-regex-captures-differ`](bugs/sql-regex-captures-differ.md). Regular expressions captured other text than PostgreSQL's.
- [`sql-review`](bugs/sql-review.md). What an independent review of these fixes tried and found.
- [`sql-rounded-variance-has-wrong-digits`](bugs/sql-rounded-variance-has-wrong-digits.md). A variance that was rounded or cast had only a DOUBLE's digits.
- [`sql-schema-of-column-ignored`](bugs/sql-schema-of-column-ignored.md). The schema in a column's name was ignored, so a DELETE removed the wrong rows.
- [`sql-second-review`](bugs/sql-second-review.md). What a second independent review of SQL's values tried and found.
- [`sql-series-in-a-choice-multiplies-rows`](bugs/sql-series-in-a-choice-multiplies-rows.md). generate_series in a CASE or COALESCE repeated or dropped the rows that did not choose it.
- [`sql-six-digit-date-misread`](bugs/sql-six-digit-date-misread.md). '240115' was a day of the year 2401.
- [`sql-small-wrong-values`](bugs/sql-small-wrong-values.md). Ten rare forms gave wrong values.
- [`sql-sometimes-right-forms-refused`](bugs/sql-sometimes-right-forms-refused.md). Forms that were right for some values were refused for all.
- [`sql-spare-places-overflow`](bugs/sql-spare-places-overflow.md). The spare places of CREATE TABLE AS made later jobs overflow.
- [`sql-spare-places-refuse`](bugs/sql-spare-places-refuse.md). CREATE TABLE AS refused a computed DECIMAL of more than 22 whole digits, and round(sum(x::numeric), 12) a tiny DOUBLE.
- [`sql-stored-jsonb-is-text`](bugs/sql-stored-jsonb-is-text.md). A jsonb that CREATE TABLE AS stored was compared as its text.
- [`sql-subpartition-wide-literal`](bugs/sql-subpartition-wide-literal.md). A large constant broke the pruning of subpartitions.
- [`sql-subpartitions-under-search-path`](bugs/sql-subpartitions-under-search-path.md). SUBPARTITIONED BY failed under a search path.
- [`sql-table-hides-pg-catalog`](bugs/sql-table-hides-pg-catalog.md). A user's table hid the table of pg_catalog that had its name.
- [`sql-text-read-another-way`](bugs/sql-text-read-another-way.md). Some spellings were read in another way than PostgreSQL reads them.
- [`sql-tiny-term-fails-its-sum`](bugs/sql-tiny-term-fails-its-sum.md). One tiny row made a sum of products or quotients fail.
- [`sql-to-char-garbles-patterns`](bugs/sql-to-char-garbles-patterns.md). to_char misread the keywords that it did not know.
- [`sql-to-date-ignores-pattern`](bugs/sql-to-date-ignores-pattern.md). to_date guessed when the text did not fit its pattern.
- [`sql-union-changes-jsonb`](bugs/sql-union-changes-jsonb.md). UNION, INTERSECT and EXCEPT changed the numbers in a jsonb.
- [`sql-using-keeps-narrow-integer`](bugs/sql-using-keeps-narrow-integer.md). USING merged an INTEGER and a BIGINT into an INTEGER.
- [`sql-using-keeps-narrow-type`](bugs/sql-using-keeps-narrow-type.md). A column merged by USING kept one side's type.
- [`sql-uuid-to-text-fails`](bugs/sql-uuid-to-text-fails.md). A cast of a UUID to text failed after a join.
- [`sql-view-cannot-be-replaced-after-growth`](bugs/sql-view-cannot-be-replaced-after-growth.md). CREATE OR REPLACE VIEW failed once the table had grown.
- [`sql-view-confuses-moved-tables`](bugs/sql-view-confuses-moved-tables.md). A view gave wrong rows after one of two tables of the same name had been moved.
- [`sql-wide-literal-widens-real`](bugs/sql-wide-literal-widens-real.md). A number such as 3.4e38 made a REAL a DOUBLE.
- [`sql-zones-ut-and-zulu-are-refused`](bugs/sql-zones-ut-and-zulu-are-refused.md). A timestamp could not end in UT or ZULU.

### Rights and secrets
- [`access-loopback-password-asked-for`](bugs/access-loopback-password-asked-for.md). While a local cluster was down, a process on its port could ask a client for its password.
- [`access-added-coordinator-unguarded`](bugs/access-added-coordinator-unguarded.md). Nobody guarded the ports of a coordinator that was added to a running cluster.
- [`access-admin-password-breaks-commands`](bugs/access-admin-password-breaks-commands.md). A local cluster's commands failed, and printed the password, if that had a sign in it.
- [`access-asyncpg-login-fails-at-random`](bugs/access-asyncpg-login-fails-at-random.md). One login in a few hundred with asyncpg failed.
- [`access-bounds-leak-to-other-user`](bugs/access-bounds-leak-to-other-user.md). A new range table took over the bounds of another user's table.
- [`access-bounds-sampled-before-filter`](bugs/access-bounds-sampled-before-filter.md). A new table's bounds were keys of rows that its query had left out.
- [`access-catalog-user-in-errors`](bugs/access-catalog-user-in-errors.md). The error of a failed login to an Iceberg catalog named catalog_user.
- [`access-comment-hides-user-statement`](bugs/access-comment-hides-user-statement.md). A comment after CREATE or ALTER kept a mistyped password in system.jobs.
- [`access-commit-after-revoke`](bugs/access-commit-after-revoke.md). COMMIT published writes after their user had lost the right to them.
- [`access-dropped-user-still-reads`](bugs/access-dropped-user-still-reads.md). A dropped user's session still read pg_stat_activity and its cursors.
- [`access-export-after-revoke`](bugs/access-export-after-revoke.md). A COPY to a URL was published after its user had lost the right.
- [`access-files-of-commands`](bugs/access-files-of-commands.md). An export followed another account's link, and the shell's history was open to all.
- [`access-files-open-to-all`](bugs/access-files-open-to-all.md). Every account of the machine could read a node's folder and a backup.
- [`access-folder-named-like-marker`](bugs/access-folder-named-like-marker.md). A user could keep anybody's COPY from ever ending, with a folder called _SUCCESS.
- [`access-given-schema-exchanged`](bugs/access-given-schema-exchanged.md). A user could still exchange a superuser's table that was older than her right to its schema.
- [`access-granted-table-carries-bounds`](bugs/access-granted-table-carries-bounds.md). A GRANT on a range table gave away the bounds that it took from another.
- [`access-grantee-loses-layout`](bugs/access-grantee-loses-layout.md). A grantee lost pruning and reuse on a copy, though she could read its source.
- [`access-guesses-at-many-names`](bugs/access-guesses-at-many-names.md). Guesses at many user names kept everybody at that address from logging in.
- [`access-http-login-lockout`](bugs/access-http-login-lockout.md). A client without a password kept other addresses from logging in over HTTP.
- [`access-hunt`](bugs/access-hunt.md). What a new hunt in rights and security tried and found.
- [`access-insert-into-taken-name`](bugs/access-insert-into-taken-name.md). After CREATE TABLE IF NOT EXISTS, a job inserted into the table of a user who had taken the name first.
- [`access-key-password-salt`](bugs/access-key-password-salt.md). A key's fingerprint of a password was salted without the cluster's identity.
- [`access-keys-in-job-text`](bugs/access-keys-in-job-text.md). A statement that failed kept a location's credentials in system.jobs.
- [`access-last-review`](bugs/access-last-review.md). What an independent review of the last fixes tried and found.
- [`access-later-review`](bugs/access-later-review.md). What an independent review of the later fixes tried and found.
- [`access-leads`](bugs/access-leads.md). The leads about rights.
- [`access-long-name-from-file`](bugs/access-long-name-from-file.md). A file's header got round the limit on names.
- [`access-loopback-session-relayed`](bugs/access-loopback-session-relayed.md). Without TLS, a process on a stopped coordinator's port took over a session.
- [`access-name-planted-in-search-path`](bugs/access-name-planted-in-search-path.md). A user's table took the place of one that came later in another's search path.
- [`access-names-can-be-squatted`](bugs/access-names-can-be-squatted.md). A user who took a name first received others' rows and queries.
- [`access-only-coordinator-unguarded`](bugs/access-only-coordinator-unguarded.md). While the only coordinator was down, a process on its port could ask for passwords.
- [`access-password-guessing`](bugs/access-password-guessing.md). Passwords could be guessed at the SQL port without pause or trace.
- [`access-plain-command-relayed`](bugs/access-plain-command-relayed.md). Without TLS, another account could take over the session of stowage sql.
- [`access-plans-of-temporary-tables`](bugs/access-plans-of-temporary-tables.md). A reader of all jobs and all tables saw plans over other users' temporary tables.
- [`access-quota-through-transactions`](bugs/access-quota-through-transactions.md). Transactions let a user publish any multiple of max_stored_bytes.
- [`access-refused-grant-holds-table`](bugs/access-refused-grant-holds-table.md). A GRANT that was refused held on to another user's table.
- [`access-review`](bugs/access-review.md). What an independent review of these fixes tried and found.
- [`access-simulation-tests-hang`](bugs/access-simulation-tests-hang.md). A simulation's test could hang for good after another in the same JVM.
- [`access-stored-join-lends-bounds`](bugs/access-stored-join-lends-bounds.md). The reader of a view copied a closed table's keys from a stored join.
- [`access-superuser-fills-exchanged-table`](bugs/access-superuser-fills-exchanged-table.md). A superuser's INSERT filled a user's table that he took for his own.
- [`access-symlink-race`](bugs/access-symlink-race.md). A folder that was swapped for a link led outside a location.
- [`access-taken-name-reloaded`](bugs/access-taken-name-reloaded.md). A user who took a name first still received what a superuser loaded under it.
- [`access-taken-name-still-replaced`](bugs/access-taken-name-still-replaced.md). CREATE OR REPLACE still filled a table whose name a user had taken first.
- [`access-teamwork-refused`](bugs/access-teamwork-refused.md). The rule for taken names refused users who share a schema or a table.
- [`access-tls-command-relayed`](bugs/access-tls-command-relayed.md). With TLS on, a local process could still take over the session of stowage sql.
- [`access-unnamed-keys-in-job-text`](bugs/access-unnamed-keys-in-job-text.md). A key without a name in a query of files stayed in system.jobs.
- [`access-url-from-parts-refused`](bugs/access-url-from-parts-refused.md). A URL whose scheme was a string of its own no longer parsed.
- [`access-view-maximum-in-column-type`](bugs/access-view-maximum-in-column-type.md). The reader of a view could find a hidden row's value from the type of a column.
- [`access-view-rows`](bugs/access-view-rows.md). The reader of a view could spell out the rows that it leaves out.
- [`access-view-statistics-steer-plan`](bugs/access-view-statistics-steer-plan.md). The reader of a view could find a hidden row's value from the plans that she got.
- [`access-view-stored-values`](bugs/access-view-stored-values.md). Values of a table reached the reader of a view in plans and range bounds.

### One client stops a node
- [`limits-catalog-filled-by-names`](bugs/limits-catalog-filled-by-names.md). Sixteen tables with very long names stopped the cluster for good.
- [`limits-catalog-heap-filled-by-tiny-tables`](bugs/limits-catalog-heap-filled-by-tiny-tables.md). Tables of one row and a million partitions filled the catalog's heap.
- [`limits-catalog-pages-not-bounded-in-bytes`](bugs/limits-catalog-pages-not-bounded-in-bytes.md). Large metadata of one user stopped repair and system.tables for everybody.
- [`limits-coordinator-frozen`](bugs/limits-coordinator-frozen.md). A few statements that computed for long froze a coordinator for everybody.
- [`limits-cursors-keep-their-tables`](bugs/limits-cursors-keep-their-tables.md). Cursors over a table with a large definition killed the coordinator.
- [`limits-ended-http-jobs-fill-heap`](bugs/limits-ended-http-jobs-fill-heap.md). Ended jobs of the HTTP API kept their statements.
- [`limits-grants-and-definitions`](bugs/limits-grants-and-definitions.md). One user could use up the cluster's grants, and its room for views and comments.
- [`limits-grants-on-long-names`](bugs/limits-grants-on-long-names.md). Grants on tables with long names stopped the catalog for good.
- [`limits-health-port-fills-heap`](bugs/limits-health-port-fills-heap.md). Long request heads at the health port killed a small node.
- [`limits-http-chunks-hold-memory`](bugs/limits-http-chunks-hold-memory.md). Unfinished HTTP requests used up the coordinator's network buffers.
- [`limits-http-unread-replies`](bugs/limits-http-unread-replies.md). One HTTP connection that never read killed the coordinator.
- [`limits-keys-with-names-fill-catalog`](bugs/limits-keys-with-names-fill-catalog.md). Keys that keep names could fill the catalog's heap.
- [`limits-large-answer-kills-catalog`](bugs/limits-large-answer-kills-catalog.md). One query of tables with large definitions killed the catalog's leader.
- [`limits-large-answers-at-once`](bugs/limits-large-answers-at-once.md). Many queries at once of tables whose definitions have tens of megabytes fill the heap of a small catalog's leader.
- [`limits-large-request-at-full-catalog`](bugs/limits-large-request-at-full-catalog.md). A nearly full catalog died of a large statement that it would have refused.
- [`limits-large-requests-at-once`](bugs/limits-large-requests-at-once.md). Many large statements at the same moment killed a majority of the catalog.
- [`limits-large-schema-stalls-catalog`](bugs/limits-large-schema-stalls-catalog.md). Renaming or dropping a large schema in a transaction stalled the catalog.
- [`limits-layout-generator-holds-all`](bugs/limits-layout-generator-holds-all.md). Choosing second layouts held the definitions of all of them, and read their tables in one answer.
- [`limits-leads`](bugs/limits-leads.md). Leads on limits.
- [`limits-long-read-starves-others`](bugs/limits-long-read-starves-others.md). One long query of system tables stopped every other large read of them.
- [`limits-lookup-slots`](bugs/limits-lookup-slots.md). Eight long queries of one user stopped everybody's reads of system tables.
- [`limits-metadata-kills-catalog`](bugs/limits-metadata-kills-catalog.md). Comments, defaults and views could fill the heap of every member of the catalog.
- [`limits-old-long-names`](bugs/limits-old-long-names.md). Objects with very long names from an earlier release could no longer be used.
- [`limits-open-transactions-take-reserve`](bugs/limits-open-transactions-take-reserve.md). One user's open transactions could stop everybody's tables from growing.
- [`limits-planning-has-no-bound`](bugs/limits-planning-has-no-bound.md). Some valid statements were planned for minutes, and ignored their timeout.
- [`limits-planning-kills-coordinator`](bugs/limits-planning-kills-coordinator.md). A large view, or many large statements at once, filled the coordinator's heap.
- [`limits-prepared-parameters`](bugs/limits-prepared-parameters.md). Prepared statements with many parameters killed the coordinator.
- [`limits-refused-batch-waits-for-each-message`](bugs/limits-refused-batch-waits-for-each-message.md). A batch that found no room waited 30 s for each of its messages.
- [`limits-review`](bugs/limits-review.md). What an independent review of these fixes tried and found.
- [`limits-savepoint-names-fill-heap`](bugs/limits-savepoint-names-fill-heap.md). Savepoints with long names filled the coordinator's heap.
- [`limits-small-result-refused-beside-large-statements`](bugs/limits-small-result-refused-beside-large-statements.md). A small request was refused while large statements of its user ran.
- [`limits-stage-cache-keeps-tables`](bugs/limits-stage-cache-keeps-tables.md). Forty queries of a table with a large definition, one after another, killed the coordinator.
- [`limits-taken-over-job-has-no-clock`](bugs/limits-taken-over-job-has-no-clock.md). A job that was taken over was planned without a clock.
- [`limits-unequal-members`](bugs/limits-unequal-members.md). A leader with more memory could fill the heaps of its followers.
- [`limits-unread-catalog-results`](bugs/limits-unread-catalog-results.md). Results that nobody read filled the coordinator's heap.
- [`limits-unread-http-answers`](bugs/limits-unread-http-answers.md). Answers of the job API that nobody read killed the coordinator.
- [`limits-unread-results-keep-their-tables`](bugs/limits-unread-results-keep-their-tables.md). Unread results of simple queries over a large table killed the coordinator.
- [`limits-unrecorded-poison-job`](bugs/limits-unrecorded-poison-job.md). A statement that killed a coordinator while it was planned went on to kill the next.

### Others
- [`build-clean-races-with-launcher`](bugs/build-clean-races-with-launcher.md). `./mvnw clean verify` raced with the build of `./stowage`.
- [`catalog-hunt`](bugs/catalog-hunt.md). What a new hunt in the catalog tried and found.
- [`catalog-last-review`](bugs/catalog-last-review.md). What an independent review of the last fixes tried and found.
- [`clients-last-hunt`](bugs/clients-last-hunt.md). A search for bugs in the clients and connectors.
- [`placement-and-repair-review`](bugs/placement-and-repair-review.md). What a review of co-location groups, scattered copysets and paged lists of files tried and found.
- [`copies-and-scheduling-review`](bugs/copies-and-scheduling-review.md). An attempt to break computed copies, several disks, kept work and pools.
- [`core-last-hunt`](bugs/core-last-hunt.md). What a last hunt in the core tried and found.
- [`engine-and-plans-review`](bugs/engine-and-plans-review.md). A model's attempt to break the new engine and plan rules.
- [`files-last-fixes-review`](bugs/files-last-fixes-review.md). An attempt to break eight of the last fixes.
- [`final-last-fixes-review`](bugs/final-last-fixes-review.md). Attempts to break the last five fixes.
- [`functions-hunt`](bugs/functions-hunt.md). What a new hunt in functions tried and found.
- [`held-last-fixes-review`](bugs/held-last-fixes-review.md). An attempt to break five late fixes.
- [`keys-ids-upgrade-review`](bugs/keys-ids-upgrade-review.md). An attempt to break key claims, ids, erasure, the closed cluster and the upgrade.
- [`keys-last-fixes-review`](bugs/keys-last-fixes-review.md). An attempt to break the fixes of keys, COMMIT and system tables.
- [`more-last-fixes-review`](bugs/more-last-fixes-review.md). An attempt to break eleven late fixes.
- [`numeric-and-types-review`](bugs/numeric-and-types-review.md). An attempt to break NUMERIC, the new types and ALTER COLUMN TYPE.
- [`operator-last-hunt`](bugs/operator-last-hunt.md). What a test of the operator's procedures tried and found.
- [`promise-last-hunt`](bugs/promise-last-hunt.md). The promise check, seeds 901 to 912, and requests that it does not send.
- [`scheduler-and-csv-review`](bugs/scheduler-and-csv-review.md). A model's attempt to break the task scheduler and the reading of CSV.
- [`second-review`](bugs/second-review.md). What a second review of the later fixes tried and found.
- [`storage-hunt`](bugs/storage-hunt.md). What a new hunt in storage tried and found.
- [`storage-last-review`](bugs/storage-last-review.md). What an independent review of the last fixes tried and found.
- [`storage-later-review`](bugs/storage-later-review.md). What an independent review of the later fixes tried and found.
- [`storage-second-review`](bugs/storage-second-review.md). What a second independent review of the catalog's log, stored files and jobs tried and found.
- [`storage-third-review`](bugs/storage-third-review.md). What an independent review of the later fixes tried and found.
- [`store-last-fixes-review`](bugs/store-last-fixes-review.md). An attempt to break the last fixes of storage, admission and external files.
- [`test-clusters-chose-one-port`](bugs/test-clusters-chose-one-port.md). Two clusters with `--port 0` chose the same port.
- [`test-first-login-timed-out`](bugs/test-first-login-timed-out.md). A benchmark could not log in to its new cluster in time.
- [`test-late-rollback-meets-new-snapshot`](bugs/test-late-rollback-meets-new-snapshot.md). The upgrade test knew only one of an old member's two refusals.
- [`test-listing-session-shared-by-threads`](bugs/test-listing-session-shared-by-threads.md). `ListingSnapshotTest` used one session from two threads, and failed now and then.
- [`test-network-faults-got-40001`](bugs/test-network-faults-got-40001.md). `NetworkFaultsTest` once saw a keyed transaction get 40001.
- [`test-simulated-client-skips-settling`](bugs/test-simulated-client-skips-settling.md). The simulation's clients did not settle their errors as the gateway does.
- [`test-simulation-not-repeatable`](bugs/test-simulation-not-repeatable.md). A simulated seed could take another course in another JVM.
- [`test-slow-network-near-its-limit`](bugs/test-slow-network-near-its-limit.md). `SlowNetworkTest` twice came near its limit.

## Open problems
[An audit](weaker-promises.md) says which of these break a promise.

### First
- **A wrong answer is not ruled out** in [the run on 1,000 machines](#many-machines), whose verdicts were not recorded.
- Still to be measured: a third round against Spark at scale 10; the second, the changing and the daily-loaded night, and TPC-H, at full length and with stored joins;
  the processor time of a night without repeats; and the test command on 2 cores since bb4ff64.
- To be tidied: `ClientSession`, `AccessControl`, `ExpressionAstBuilder`, `NumericVector`, `TaskDispatcher` and `StatementParser` should be split, and `Draft`, `Namespace` and `Workspace` need fuller names.
- The SQL fuzzer's longest run ended as failed, because of the five timeouts below. Four of them remain. [Its last run](long-runs.md) failed too, for twelve slow plans on an overloaded machine.
- [The promise check](promise-check.md) reports P30 for joins that move a partition during a fault, as the design allows. They also do so after one, [while coordinators still leave out workers](promise-check.md#the-exchanges-in-seed-928) that jobs had failed to reach.
- `SlowNetworkTest` [twice came near its limit](bugs/test-slow-network-near-its-limit.md), and we could not make it do so again.

### Many machines
- **[The run on 1,000 machines failed](earlier-runs-at-scale.md#one-thousand-machines)**, on a network with many broken links. Of 54 jobs, 41 failed or did not pass their check, and the reasons were not
  recorded, so a wrong answer is not ruled out. It must be run again.
- On 260 machines, [workers spend most of their time outside operators](groups-on-260-machines.md#what-limits-it). [A few slow machines](target-mix-on-260-machines.md#the-second-run) are declared dead now and then, and set small jobs' 99th percentile. A large exchange opens a connection for each pair of workers.
- A lost worker's tasks that read a table can go only to its two other holders.
- A takeover writes a job's files again.
- A rack's cut and [a partial partition](partial-partitions.md#what-is-left) raise the 99th percentile by more than three times. The hour's samples of the coordinators' and the catalog's load were lost.
- Under heavy overload, healthy workers are declared dead for some seconds: a dozen times in the blind run on 600 workers, and hundreds of times with 600 on one machine.

### The night on a saturated network
- On 97 capped machines the links are under half full, and aware does 1.47 times blind's jobs, not 2; with second layouts 1.8 to 2.4, not 3. Half of blind's exchange
  bytes never leave their worker. [The figures](earlier-runs-at-scale.md#a-saturated-network), and [what we know of the causes](flow-control.md#what-we-learned-about-the-targets).
- Without a cap they do 1.2 times the jobs of 9615486, not 1.5. A destroyed machine cost 1.14 times the time in one run and 1.29 in another.
- Copies of outputs (35 GB) outweigh exchanges (27 GB, or 11 with second layouts).
- The first round after a restart takes 1.6 to 1.8 times as long as later ones, in builds without the ahead-of-time cache.
- A receiver does not download until the sending stage has ended.
- On one machine at scale 1, over half of the time is not in operators, and [no one cost is large](flat-profile.md).
  [The targets on one machine](earlier-runs-on-one-machine.md) for speed are mostly missed. The night at scale 10 against Spark has only two rounds.
- Whole nights miss their target for CPU.
- `retry_bytes` misses repeats that are abandoned, and `wire_bytes` is counted before the link's compression.

### Second layouts in the search
- A [stored join](stored-joins.md#what-is-left) has two tables and no remainder, so tables that change between every two runs get none.
- The rows of a layout's omitted keys are found by scanning the table. A window still sends a hot key to one task, which can use [only its own worker's idle cores](idle-cores.md).
- The cost of a scan assumes that a table's rows are stored in the order of their dates. No statistic confirms it.

### Choosing layouts
- [A first night of 9,000 jobs](earlier-runs-on-one-machine.md#a-night-of-9000-jobs) sorts 69% of the old rows and takes 91% of the old CPU, against targets of 65% and 80%.
  With 60% more disk it moves 20.4% of the old bytes, against 17%.
- A second layout can lead the search to [a join order that moves more](stored-joins.md#why-tpc-h-sorts-more), as in TPC-H query 7.
- A coordinator that starts knows only the latest 20,000 jobs, so `system.layouts.reads` can differ between coordinators.
- [Background jobs](background-jobs.md#what-is-left) have the same network priority as users' jobs.

### Changing rows
- A change [empties every second layout that holds one of its rows](deletion-vectors.md#second-layouts), so a table that changes daily has its layouts built again daily.
- Any two changes of one table conflict, even of different rows, and the loser runs again.
- RETURNING is refused. A scattered change reads every page of the columns that it needs.
- Only subpartitions prove that a DELETE takes a whole file. A range partition's file is read first, and then dropped.
- [The night after 30 days of MERGEs](earlier-runs-on-one-machine.md#daily-merges) was no slower in one run of 2,000 jobs, but it was warmer and had a quieter machine than the night before. It sorts 26% more rows.

### Not started
- The Spark engine.
- [The long runs](long-runs.md) on the very last commit. By arithmetic, 30,000 wide tables with bounds of their own may not fit a member of 4 GB.
- The `*-review` and `*-hunt` entries under [Bugs](#bugs) list weaknesses that were read from the code and not reproduced.

### The console and the job API
- A coordinator's restart loses its history of load. A running stage shows no figures for its operators until it ends, and a failed job's row has none of its unfinished run's.
- `percent_done` counts whole tasks, so it stands still while a stage's only tasks are running. `import` shows no bar while it sends a client's files.
- Lists of tables and partitions end at 1,000, and no list has a search. The night's page downloads a row for each job. It worked with 16,000, but twelve hours of jobs may exceed what one query can keep.
- The API has no COPY, and cannot revoke one token.
- The systemd unit was only checked by `systemd-analyze verify`, and never run. The metrics were never read by a real Prometheus. Workers' logs carry no job ids.
- The console was tested only in Chromium.

### SQL
- Five of the fuzzer's 509,170 queries ran for over 120 s. [In those that were examined](sql-fuzzing.md#the-timeouts), PostgreSQL reorders outer joins, which we now do too,
  or skips one input of a join because the other is empty, which we do [only for stages that have not started](bugs/job-join-with-empty-input-runs-on.md).
- A transformation is chosen from estimates and never undone. [It can raise the naive bound](transformation-rules.md#the-naive-twin), and under `blind`
  [it makes TPC-H 18 move 70% more](transformation-rules.md#what-did-not-pay).
- Planning is bounded by counting work, and the bounds are calibrated, not proved. Where they fail, [a clock](bugs/limits-planning-has-no-bound.md) ends it. Very large plans get a greedy first pass that costs 23 to 32% more.
- `x IN (...)::int` and `USING (...) AS j` are syntax errors.

### Numbers, types and keys
- Expressions, merge joins, stream aggregates and windows are [two or three times above their floors](streaming-passes.md). Percentiles, `mode`, `stddev` and `corr` take over twice DuckDB's time.
- The night on values that pack badly is [only 1.1 to 1.2 times as fast as at cbe1aa43](rows-in-the-cache.md).
- Joins and groups on INTERVAL, jsonb and CHAR without a length do not reuse layouts.
- A repeat gets a query's rows [only up to 1 MB](key-claims.md). A key cannot cover a batch whose driver writes the values into each statement's text.

### Clients
- Each query of `pg_catalog` about relations lists all tables, [which takes over a second for 10,000](pg-catalog.md#speed) on a busy machine. psql's `\d t` makes several.
- Scrollable cursors are refused. `pg_stat_activity` knows one coordinator's sessions. [The rest](../docs/clients.md#what-does-not-work).
- One version of each client is tested.

### Transactions and views
- Two transactions that update different rows of one table conflict, and so do one that deletes and a concurrent INSERT. A long transaction can lose every race.
- An idle transaction keeps its tables' old files for as long as its session lives, unless that has set `idle_in_transaction_session_timeout`. REPEATABLE READ and SERIALIZABLE are refused.
- ROLLBACK TO cannot undo a write. `system.jobs` does not say which transaction a job belonged to.
- `advise` does not resolve views or search paths.
- The cost of a transaction was not measured. dbt itself was not run.

### External files
- Nothing has been run against Amazon's S3, or measured against any remote store.
- Sixteen workers [load an unpartitioned table 9.1 times as fast as one](earlier-runs-on-one-machine.md#loading), against a target of 12.
- Each core gets a fixed share of the files, so a slow worker delays a load until its tasks are run again elsewhere.
- A COPY to a URL writes no `name=value` folders, and EXPLAIN ANALYZE refuses it.
- The fuzzers, the simulation and `bench faults` use no external files. A view cannot read them.

### Iceberg
- [Verified files are not remembered](iceberg-buckets.md#what-is-left), so no file is skipped for its bucket, and a table that lies costs every job an attempt.
- Tables can only be read, created and appended to. [The other limits](../docs/iceberg.md#limits).
- Not tested: OAuth2 logins, any REST catalog but Iceberg's own test server, tables of very many files, and writes under `bench faults`.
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
- Cancelling a write to a million range partitions once took 2.4 s to free the cluster. [It was not reproduced](weaker-promises.md#the-open-problems), since such a table is now refused.

### Security and upgrades
- All nodes share one certificate, and every machine has the authority's key.
- The index of a data file, exchange blocks, the `origin` file and `cluster.json` have no protobuf schemas.

### Tests
- The test command took about seven and a half minutes on 32 cores, and [47 on 2](test-time.md), before it ran [the reproductions of bugs](../scripts/bugs/README.md). With those it takes 17 to 25 on 32 cores,
  against an aim of 12.
