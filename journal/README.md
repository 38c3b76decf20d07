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
- [The outside check](outside-check.md). People who had not written the code checked the promises with clients of their own, and reviewed every changed fault test.
- [The test command's time](test-time.md). Modules and test classes run in parallel JVMs, one for every 4 cores and 12 GB.

### Maintenance
- [Readability](readability.md). Comments were rewritten and classes renamed in the field's own terms, and an engineer who had not seen the code then tried the documents.

### Benchmarks
- [The freight workload](freight-workload.md). Every system generates the same tables from SQL, and runs 40 job templates that reuse all, some or none of their layouts.
- [Spark and DuckDB](peers.md). The other systems are tuned, and take turns with Stowage on the same cores and the same jobs.
- [Measuring whole nights](whole-nights.md). Rounds are checked by checksum and dropped one at a time, so that background jobs are counted and outputs do not inflate the disk budget.
- [The baseline](baseline.md). The first commit that ran the whole night is tagged, and later versions are measured against it.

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
The Spark engine, and the last check of every promise from the outside.

### The console and the job API
- A coordinator's restart loses its recent plans and its history of load. A running stage shows no figures for its operators until it ends, and a failed job's row has none of its unfinished run's.
- `percent_done` counts whole tasks, so it stands still while a stage's only tasks are running. `import` shows no bar while it sends a client's files.
- Lists of tables and partitions end at 1,000, and no list has a search. The night's page downloads a row for each job. It worked with 16,000, but twelve hours of jobs may exceed what one query can keep.
- The API has no COPY, and cannot revoke one token.
- The systemd unit was only checked by `systemd-analyze verify`, and never run. The metrics were never read by a real Prometheus, and have no histograms. Workers' logs carry no job ids.
- The API has not been through the fault tests, and the console was tested only in Chromium.

### SQL
- Five of the fuzzer's 509,170 queries ran for over 120 s. [In those that were examined](sql-fuzzing.md#the-timeouts), PostgreSQL reorders outer joins, which we now do too,
  or skips one input of a join because the other is empty, which we do not.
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
- An idle transaction keeps its tables' old files for as long as its session lives. `idle_in_transaction_session_timeout`, READ ONLY and isolation levels have no effect.
- ROLLBACK TO cannot undo a write. `system.jobs` does not say which transaction a job belonged to, or that it was rolled back.
- Another session's temporary views neither follow a rename nor prevent a DROP. `advise` does not resolve views or search paths.
- The cost of a transaction was not measured. dbt itself was not run.

### External files
- Planning lists all files under a URL, whatever the WHERE clause says.
- Nothing has been run against Amazon's S3, or measured against any remote store. A task does not fetch its next file or row group ahead.
- Sixteen workers [load an unpartitioned table 9.1 times as fast as one](../docs/performance.md#loading), against a target of 12.
- Each core gets a fixed share of the files, so a slow worker delays a load until its tasks are run again elsewhere.
- A COPY to a URL or an Iceberg write can [end with 40003 for good](external-output.md#a-failure-after-publishing), and nothing then looks for its output. `stowage run` sends it again
  until its retries run out. A store that refuses the very last step, deleting `_INCOMPLETE`, gives 42501 although the files and `_SUCCESS` exist.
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
- `string_agg` ignores the ORDER BY of a subquery below it, which PostgreSQL in practice follows. It needs [an ORDER BY of its own](../docs/types.md#aggregates).
- The fuzzers do not generate TIMESTAMPTZ, REAL, UUID, BYTEA, JSON, `string_agg` or covariances; fixed scripts compare them with PostgreSQL. [Their known differences](../docs/types.md).

### Limits and failures
- [Compaction](compaction.md#left-alone) merges only files that one worker holds, so it does little for small INSERTs into an unpartitioned table on a large cluster.
- SET or SPLIT PARTITION on a table whose second layout lags usually [empties the whole layout](storing-second-layouts.md#what-is-left). A key that
  becomes hot after a layout was built is noticed only at about 5% of the rows.
- The flood keeps every promise on eight cores, but its throughput there falls to 64% of the peak.
- A statement that kills a coordinator before it has been recorded is not stopped from killing the next.
- Many statements of very many tokens at the same moment could fill a coordinator. So could clients that stop reading large results of system tables.
- A full scan of 600,000 rows of `system.jobs` takes 13 to 17 s, and workers of 1 GB refuse it for more than one short column.
- Stored bytes are checked against a user's limit only at commit. A worker that cannot write still shows as `up`.
- On a full and lossy link, `system.nodes` once showed a healthy catalog member as `down`.
- Cancelling a write to a million range partitions took 2.4 s to free the cluster.

### Security and upgrades
- All nodes share one certificate, and every machine has the authority's key.
- A key's fingerprint of a password is salted without the cluster's identity, so predictable keys allow guesses to be computed beforehand.
- No earlier release has the new formats, so `bench faults --upgrade` upgrades from the same build, held at the older cluster version.
- The index of a data file, exchange blocks, the `origin` file and `cluster.json` have no protobuf schemas.

### Tests
- The test command takes about seven and a half minutes on 32 cores, and [47 on 2](test-time.md).
- Two clusters that are started at the same moment with `--port 0` can choose the same port, and one then fails to start.
- Of six benchmarks started at once on six busy cores, one could not log in to its new cluster in time. The cause was not examined.
- Of the 27 planted bugs, the 24 of the fuzzers and the simulation are caught. The three for real clusters compile, but have not been run against the present code.
