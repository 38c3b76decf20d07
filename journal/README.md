# The journal

Each file records one design decision: the problem, the options with their numbers, the choice, and the wrong guesses.

| Area | Decisions |
|---|---|
| SQL | [front end](sql-front-end.md), [its predecessor](calcite.md), [normalizing](normalizing.md), [exact sums](exact-sum.md) |
| Optimizer | [properties](properties.md), [search](search.md), [plan checker](plan-checker.md), [plans](plans.md), [byte bound](byte-bound.md), [partial aggregates](partial-aggregate.md), [run-time filters](run-time-filters.md) |
| Execution | [vectors](vector-forms.md), [operators and memory](operators-and-memory.md), [bounded memory](bounded-memory.md), [hash table](hash-table.md), [sort](sort.md), [windows](window.md), [operator speed](operator-speed.md), [processor time](worker-cpu.md), [warm-up](warm-up.md) |
| Network | [flow control](flow-control.md), [congestion](congestion.md), [exchange](exchange.md), [relays](relays.md), [block codec](block-codec.md), [transport](transport.md), [measuring it](measuring-the-network.md) |
| Storage | [file format](file-format.md), [scan cost](scan-cost.md), [copies](copies.md), [third copies](third-copies.md), [import and export](transfers.md) |
| Catalog | [publishing](publish.md), [job keys](job-keys.md), [job history](job-history.md), [rejoining](rejoin.md), [write errors](write-errors.md), [schemas](schemas.md), [versions](versions.md) |
| Running jobs | [admission](admission.md), [retries](job-retry.md), [poison jobs](poison-jobs.md), [membership](membership.md), [spreading work](spreading-work.md), [control plane](control-plane.md), [many workers](many-workers.md), [launcher](launcher.md) |
| Clients | [gateway](gateway.md), [users and rights](users-and-rights.md), [user limits](user-limits.md), [client limits](client-limits.md), [TLS](tls.md) |
| Testing | [fuzzing SQL](sql-fuzzing.md), [fuzzing layouts](differential-fuzzing.md), [PostgreSQL](postgresql.md), [simulation](simulation.md), [faults](fault-testing.md), [power cuts](power-cuts.md), [outside check](outside-check.md), [test time](test-time.md) |
| Benchmarks | [workload](freight-workload.md), [peers](peers.md), [baseline](baseline.md) |

## Open problems

### First
- **`bench faults --upgrade --seed 2` failed, and has not been repeated** since [its cause](write-errors.md#a-full-disk-emptied-the-vote) was fixed. It takes 45 minutes.
- The SQL fuzzer has been shown to find 14 of the 15 reported bugs at 9615486, but [not yet an EXISTS within two INs](sql-fuzzing.md#on-the-old-code).
  Its recorded run also ended as failed, because of the five timeouts below.
- `SlowNetworkTest` allows 1.3 times the useful bytes, and most runs carry 1.09 to 1.16. Two carried 1.20 and 1.24 with no task restarted, perhaps
  for third copies that were given up half way. That is not confirmed, and could make the test fail now and then.
- The night at scale 10 did 1.8 times DuckDB's jobs, where 2.5 had been measured at 9615486 with another seed and on another machine. The two versions have
  not been run alternately at that scale, so a regression is possible. At scale 1 the new one was 2 to 8% slower (5e6581a).

### The night on a saturated network
- On 100 capped machines the links are under half full, and aware does 1.44 times blind's jobs, not 2. Half of blind's exchange
  bytes never leave their worker. [The figures](../docs/scale.md#a-saturated-network), and [what we know of the causes](flow-control.md#what-we-learned-about-the-targets).
- Those runs used a seed that had been used for tuning. They must be repeated on a new one.
- Copies of outputs (40 GB) now outweigh exchanges (30 GB). [Outputs could be smaller](worker-cpu.md).
- The first round after a restart takes 1.6 to 1.8 times as long as later ones, in builds without the ahead-of-time cache.
- A receiver does not download until the sending stage has ended, and a running task is never preempted. One job with many long tasks
  has held every slot for over 30 s.
- On one machine at scale 1, over half of the time is not in operators.
  [The targets on one machine](../docs/performance.md) are partly missed and partly not measured.
- `retry_bytes` misses repeats that are abandoned, and `wire_bytes` is counted before the link's compression.

### Not started
The whole hour on 600 workers; planning the whole night; MERGE, views, schemas and `pg_catalog`; and renaming the classes that still
have metaphors for names. A renamed catalog record needs the same rename in its schema, and the names in `cluster.json` must stay.

### SQL
- Five of the fuzzer's 509,170 queries ran for over 120 s. In the one that was read, we compute a huge subquery that PostgreSQL stops early or skips.
- Planning is bounded by counting work, and the bounds are calibrated, not proved. Very large plans get a greedy first pass that costs 23 to 32% more.
- `x IN (...)::int`, `= ANY ('{...}')` and `USING (...) AS j` are syntax errors.

### Limits and failures
- The flood keeps every promise on eight cores, but its throughput there falls to 64% of the peak.
- A statement that kills a coordinator before it has been recorded is not stopped from killing the next.
- Many statements of very many tokens at the same moment could fill a coordinator. So could clients that stop reading large results of system tables.
- A full scan of 600,000 rows of `system.jobs` takes 13 to 17 s, and workers of 1 GB refuse it for more than one short column.
- Stored bytes are checked against a user's limit only at commit. A worker that cannot write still shows as `up`.
- On a full and lossy link, `system.nodes` once showed a healthy catalog member as `down`.
- A catalog of one member does not start if a full disk has emptied its term and vote.
- Cancelling a write to a million range partitions took 2.4 s to free the cluster.

### Security and upgrades
- All nodes share one certificate, and every machine has the authority's key.
- A key's fingerprint of a password is salted without the cluster's identity, so predictable keys allow guesses to be computed beforehand.
- No earlier release has the new formats, so `bench faults --upgrade` upgrades from the same build, held at the older cluster version.
- The index of a data file, exchange blocks, the `origin` file and `cluster.json` have no protobuf schemas.

### Tests
- The test command has not been run on 2 cores. On 32 it takes about seven and a half minutes.
- Of six benchmarks started at once on six busy cores, one could not log in to its new cluster in time. The cause was not examined.
- All 23 planted bugs compile, but only the simulation's eight have been run against the present code.
