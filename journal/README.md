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
- [Keys first](keys-first.md). A join's large input is filtered by its partner's measured keys before it moves.
- [Conditions below a view that hides rows](conditions-below-views.md). Which may pass, and why the job's figures are then withheld.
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
- [Kept layouts](kept-layouts.md). FULL JOIN, lateral VALUES, DISTINCT ON and WITH used to lose them.
- [Folded joins](folded-joins.md). The inputs of a join that multiplies are aggregated inside the task.
- [Group-joins](group-joins.md). Aggregating before a join that moves nothing, and the costs that were tried for it.
- [Idioms that scale](scaling-idioms.md). Eight were quadratic.

### Execution
- [The long tail of the profile](long-tail.md). The workers' phases beside their floors, and why the Vector API and a group-join operator were left out.
- [Compiling what pays](compile-what-pays.md). The optimizing compiler's thresholds, and the trainings and flags that gained nothing.
- [NUMERIC in vectors, keys and files](numeric-vectors.md). A vector has one scale until its rows differ, and the hash is the value modulo a prime.
- [Narrow vectors, lent arrays and shared runs](narrow-vectors.md). Whole numbers are 32-bit codes whose bounds replace overflow checks, and a consumer that keeps nothing lets its input reuse arrays.
- [Fewer passes in the streaming operators](streaming-passes.md). Windows work on lent pages, cheap branches are blended, and NUMERICs of mixed scales are computed at one.
- [Vectors](vector-forms.md). There are four physical forms of vector, with precompiled kernels that never see a NULL.
- [Real types](real-types.md). A type may be held as another, and the binder adds a key where equal values differ in their bytes.
- [Nested data](nested-data.md). An array is one order-preserving string, and every row function is one operator.
- [Recursion](recursion.md). Each round is a checked plan of its own, over rows that stay where they were made.
- [Keys](keys.md). The plan of a write checks them with ordinary operators, and the catalog publishes it only over the rows that it checked.
- [Constraints keep their types](bound-constraints.md). A CHECK is stored with the types that it was bound for, and its typed tree is derived from them.
- [CREATE OR REPLACE keeps constraints](replaced-constraints.md). They are inherited until they are declared again.
- [A table records its order](table-order.md). The plan checker refuses a rewrite that could lose it.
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
- [Spread windows](spread-windows.md). A large window runs in many tasks.
- [Five kernels](five-kernels.md). Small changes to filters, joins and sums.
- [The fixed cost of a job](fixed-cost-of-a-job.md). The coordinator's compiler, small jobs in the training, and the syncs of a copy.
- [The collector's pauses](collector-pauses.md), beside its throughput.
- [Operator speed](operator-speed.md). Aggregates reuse their tables and use buckets for nearly distinct keys, because allocation cost more than joins and sorts.
- [Workers' processor time](worker-cpu.md). Small workers promote objects at once and encode blocks more tightly, which saved about a quarter of their time.
- [Warming up the JVM](warm-up.md). Builds are trained into an ahead-of-time cache, and only large workers and coordinators use the optimizing compiler.
- [Groups on 260 machines](groups-on-260-machines.md). Ten times the jobs of cbe1aa43, with workers that are still compiling.
- [Earlier builds on one machine](earlier-runs-on-one-machine.md). The night against Spark and DuckDB, hot keys, little memory, a saturated link, whole nights and loading.
- [Earlier builds on many machines](earlier-runs-at-scale.md). An hour on 600 workers, 97 capped machines, and the failure on 1,000.
- [The target's mix on 260 machines](target-mix-on-260-machines.md). Slow machines collapsed under their callers' connections, and still set the tail.
- [The target's mix on 500 machines](target-mix-on-500-machines.md). No answer was wrong, but jobs waited for the slowest machine, and pauses were taken for deaths.
- [Where the night's time goes](where-the-time-goes.md), on 600 workers: the limit, the phases, the tails and their causes.
- [Fewer slices on a small cluster](slices-on-small-clusters.md). A task and a file for each core cost small jobs more than their rows.
- [Pools, priorities and deadlines](pools.md). One tree of decaying service orders them all, and large jobs leave places to small ones.
- [Stealing tasks, and keeping finished work](kept-work.md). Idle holders take unstarted tasks, and a takeover adopts each task that it would send unchanged.
- [Functions beside DuckDB](functions.md). Lazy automata match regular expressions, and dates are parsed by a kernel.
- [The task scheduler](task-scheduler.md). Tasks yield at checkpoints in a fair order, places bound their memory, and a blocked task is noticed from outside.
- [Idle cores](idle-cores.md). A task that has far more rows than its neighbours sorts, gathers and writes on the cores that they have left.
- [Looking for the next large cost](flat-profile.md). Profiles of every process found no single large cost, and a longer training saved about a tenth of the workers' time.

### Network
- [Receivers follow an output that moves](moved-outputs.md). A slow, silent or dead sender makes no receiver fetch everything again.
- [Repeats on slow links](repeats-on-slow-links.md). Hedges and recalls are paid from an allowance of bytes.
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
- [Mirrors](mirrors.md). A busy group gets more holders, and not more slices.
- [Cold years](cold-years.md). Folders of values, and views of files.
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
- [Reading CSV as people save it](csv-intake.md). Each file's layout follows from its start, inference only counts, and a doubt about the delimiter or the header is an error that names its option.
- [One reading, or text](csv-one-reading-or-text.md). A line of the right shape is a row, and a CSV column in doubt stays TEXT with a notice.
- [Publishing outside only goes forward](publishing-goes-forward.md). A single file is retried or left in doubt, and written again only on proof; no Iceberg table is created by a request that could arrive late.
- [The Parquet that leaves the cluster](portable-parquet.md). It has a writer of its own, with only the encodings that old readers know.
- [Reading external files](external-files.md). Files are a table that exists for one attempt, pinned by version, and a cut in CSV is proven by the range before it.
- [Locations and external output](external-output.md). Tasks leave their files unpublished, and the coordinator publishes one run of each between two markers.
- [Iceberg's catalogs and commits](iceberg-catalogs.md). A catalog belongs to a location, and a commit names its job so that it happens once.
- [Readings of a CSV file](csv-readings.md). Only options and evidence rule one out.
- [Verified backups](verified-backups.md). Each reads back what it needs, and a folder belongs to one cluster.

### Catalog
- [The audit](audit.md). The catalog's own commands write it, and it is archived in a table.
- [Publishing](publish.md). One log entry switches a table and ends its job, and every command can safely be sent twice.
- [What changed between two versions](version-lineage.md). Commits, background rewrites and patches compare versions in one way.
- [Storing second layouts](storing-second-layouts.md). A layout records which of its table's files it does not cover, so INSERTs never wait for it, and it is emptied when it cannot be kept true.
- [Key claims](key-claims.md). A key is claimed before its work starts, keeps its replies, and covers the parts of a batch.
- [Job keys](job-keys.md). A key stands for a digest of its statement and data, and expires only when a majority of clocks agree.
- [Job history](job-history.md). Two days of jobs are kept as compressed, immutable blocks in the catalog's heap.
- [Rejoining](rejoin.md). A restarted member invalidates its past with a higher term and catches up before it votes, because its disk may be old.
- [Restarting while another member is down](member-exclusion.md). Members first promise each other to commit nothing with the absent one.
- [Deadlines and progress](progress-deadlines.md). A call's deadline starts again while its bytes move.
- [Faults on real members](catalog-faults.md). Members run as processes under pauses, kills and damaged files, because the models have no Ratis in them.
- [What the catalog costs](catalog-costs.md), for a job, a commit and an idle minute.
- [That members agree](members-agree.md). Tests record the catalog's commands, and another JVM replays them, with restarts.
- [Write errors](write-errors.md). After a failed write, a member restarts Raft and rejoins as if its process had restarted.
- [Schemas](schemas.md). The catalog's records are bound to protobuf messages by reflection, so no Java name is stored or sent.
- [Cluster versions](versions.md). A version in the log, which the operator raises, keeps newer commands out until every node is upgraded.
- [One release at a time](one-release-at-a-time.md). Rolling upgrades are withdrawn; members copy their folders, one command migrates, and recorded clusters are the test.
- [Safe defaults of nodes](safe-defaults-of-nodes.md). A Unix socket, shared kernels, time zone rules, encrypted credentials, and logs without values.
- [Transactions](transactions.md). Private copies of tables' metadata, swapped in by one command, with no locks. What a job key means in a transaction.
- [Names and views](names-and-views.md). A name stays one string, a statement is parsed again under a search path, and a view is its text with what its names meant.
- [Fair eviction](fair-eviction.md). Which history gives way, and when.

### Running jobs
- [Serving first](serving-first.md). Tasks and compilers have a niceness, and no thread that serves inherits it.
- [Jobs avoid crowded workers](crowded-workers.md). Queues are counted as messages come and go, and exchanges leave busy holders.
- [Fresh files](fresh-files.md). A join that finds no common holder asks the writers about their third copies.
- [Admission](admission.md). Two jobs run for each worker core, users take turns, and refusals share log entries so that a flood stays cheap.
- [Retries](job-retry.md). Each way in which an attempt can end has its own retry policy, and older jobs win races for a table.
- [Background jobs](background-jobs.md). Maintenance runs as ordinary statements of the user `system`, which bypass admission and are limited instead.
- [Choosing second layouts](choosing-layouts.md). A layout is built once the measured exchanges that it would have removed add up to its cost.
- [Stored joins](stored-joins.md). A layout can hold a join of two tables. It is read only at the versions that it was built from, and the naive plan still runs the join.
- [Jobs that kill nodes](poison-jobs.md). A job that was running at repeated deaths is run in isolation from other such jobs, and is then failed.
- [Failure detection](membership.md). A node is dead after six seconds in which no reachable coordinator has heard from it. It is silent after one, and may be cordoned.
- [The cost of a fault](cost-of-a-fault.md). A fault costs the work that was on that worker, and nothing else.
- [Silent peers](silent-peers.md). Fetches and copies turn away from a silent worker.
- [Workers' speed](worker-speed.md). Knowing which are slow, and not waiting for their copies.
- [No write waits for one slow disk](slow-disks.md). Workers measure their disks, and a write is done at the first two machines that have synced it.
- [A full core or a full link](full-core-or-full-link.md). Only the time on the wire tells.
- [One scheduler](one-scheduler.md). A task moves to whichever holder would end it sooner: for nothing, by a recall or by a hedge.
- [Fan-out](fan-out.md). A job runs on as few quick workers as its work deserves.
- [Widths that pay](widths-that-pay.md). How wide a group is, and when a table is written again.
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
- [A driver's batch is one job](gathered-writes.md).
- [Held rows](held-rows.md). A transaction's INSERTs are answered without a job, where their outcome is certain.
- [Ledgers](ledgers.md). Each file is loaded once.
- [PostgreSQL as a source](postgres-source.md), and REPEATABLE READ.
- [An adapter for dbt](dbt-adapter.md).
- [PostgreSQL's catalogs](pg-catalog.md). A small interpreter on the coordinator answers clients' queries of `pg_catalog`, with the parser and kernels of jobs.
- [The PostgreSQL protocol](gateway.md). We implement the server's half ourselves, with a thread for each session and blocking sockets.
- [Running a night again](night-reruns.md). The job history is a night's memory, and a job that runs again takes along whatever makes its table anew.
- [The console and the job API](console.md). HTTP jobs are ordinary sessions, and the console only sends them SQL, so rights and limits are decided in one place.
- [Seeing what a job does](job-visibility.md). Every operator of every job is timed, and plans and progress stay in the coordinators' memory and out of the catalog.
- [Users and rights](users-and-rights.md). The catalog checks rights within the three calls that a job already makes.
- [Roles](roles.md). A role is a user with members, and a session that sets one stays its login.
- [Limits for each user](user-limits.md). Job keys, temporary bytes and stored bytes are limited for each user.
- [Limits on clients](client-limits.md). A user's sessions may hold only as much memory as then remains free, and a cancellation works even if the client has stopped reading.
- [TLS](tls.md). Nodes use mutual TLS through BoringSSL with one shared certificate, and a challenge and response on loopback.
- [Declared batches](declared-batches.md). The client says where a batch ends.
- [Nights in turn](nights-in-turn.md). A mended night may read nothing that a later one has written.
- [Receipts for nights](night-receipts.md). A done job is judged by what the catalog recorded.
- [Exports belong to their night](night-exports.md). They are recorded before they are written.
- [Mending nights](night-mending.md). The catalog records each night, and a mend rewinds its tables on a private branch and replays. It replaces the planner of the entries on reruns, turns, receipts and exports.
- [What a step is](step-identity.md). A night undoes a job only on evidence that the command has taken it away.
- [The order of a night's files](order-of-files.md). A wait for an input is never dropped for a cycle.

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
- [The scoreboard](scoreboard.md). Fixed benchmarks measure any build until its last third copy, and each large change adds its rows.
- [Uneven workers on one machine](uneven-workers-on-one-machine.md). Two benchmarks of slow, pausing and restarting workers, and what they cannot show.
- [Measuring whole nights](whole-nights.md). Rounds are checked by checksum and dropped one at a time, so that background jobs are counted and outputs do not inflate the disk budget.
- [The baseline](baseline.md). The first commit that ran the whole night is tagged, and later versions are measured against it.

## Bugs
[The index of bugs](bugs/README.md) has an entry for each one that was found.

## Open problems
[An audit](weaker-promises.md) says which of these break a promise.

### First
- The simulation's pauses, false alarms, cordons and orderly stops have changed the schedule of each seed. The planted bugs have not been run since, and no test requires that those four events occur.
- Still to be measured: a third round against Spark at scale 10; the second, the changing and the daily-loaded night, and TPC-H, at full length and with stored joins;
  the processor time of a night without repeats; and the test command on 2 cores since bb4ff64.
- To be tidied: `ExpressionAstBuilder` and `NumericVector` should be split, and `Draft`, `Namespace` and `Workspace` need fuller names.
- The SQL fuzzer's longest run ended as failed, because of the five timeouts below. Four of them remain. [Its last run](long-runs.md) failed too, for twelve slow plans on an overloaded machine.
- [The promise check](promise-check.md) reports P30 for joins that move a partition during a fault, as the design allows. They also do so after one, [while coordinators still leave out workers](promise-check.md#the-exchanges-in-seed-928) that jobs had failed to reach.
- A simulation's seed [can give another trace in another JVM](changed-fault-tests.md#a-job-that-really-outlives-four-coordinators).
- On a machine that is several times overloaded, slow links are noticed late, and `SlowNetworkTest` [can see repeated work](repeats-on-slow-links.md).
- [A night of 9,000 jobs](night-mending.md#open-problems) has not been shown to start, or to find nothing to do, within 5 s. Nights go by names, and their fuzzers still find bugs around RENAME and REFRESH.

### Many machines
- Only [tests](members-agree.md) compare the catalog members' states, so [one that has diverged](where-the-time-goes.md#a-member-that-had-diverged) shows only when it leads.
- **On 493 machines small jobs [still wait behind large exchanges](where-the-time-goes.md#the-targets-run).** The size of 1,000 is untested: [the only run](earlier-runs-at-scale.md#one-thousand-machines), of a much earlier build, failed
  on a network with many broken links, and its reasons were not recorded.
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
- The rows of a layout's omitted keys are found by scanning the table.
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
- The `*-review` and `*-hunt` entries under [the bugs](bugs/README.md) list weaknesses that were read from the code and not reproduced.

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
