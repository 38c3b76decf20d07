# Measuring and testing on a slow network

**In short.** Each worker gets a capped link in its own network namespace, and our byte counts are checked against the kernel's.

**The problem.** On links of 100 Mbit/s the system collapsed, and no command or test could show it: the benchmark counted exchange
bytes only, ran on an unlimited loopback, and needed DuckDB to know the answers. All runs below are single ones on a busy machine.

## What counts as useful
A round reports exchanges, copies and repeated work. It starts when no copy is pending, and its links stay capped until its own third
copies exist, so no round pays for another's bytes. Loading and checking run uncapped.

**A wrong guess.** `wire_bytes` includes what a worker delivers to itself, and we first subtracted one part in `workers` for that. The
kernel's counters refuted it in the first run: six workers under `blind` claimed 90 MB of useful bytes, and their links had carried 81,
headers included. A blind plan often repartitions rows on the key that they are stored by, and they stay where they are. Workers now count
those bytes (`local_wire_bytes`). For a release without that column, the report marks the useful share as an upper bound.

**`retry_bytes` alone cannot show waste.** It counts the repeats that finished. In one collapse it said 14.5 MB, while the link had
carried 218 MB for 0.8 MB of published work. So the report gives the kernel's count too, and the test bounds it at 1.3 times the useful bytes.

## A link for each worker
| Option | Outcome |
|---|---|
| `htb` classes on loopback, by group id and port | Not built. An answer goes to an ephemeral port, so its receiver is unknown, and incoming traffic cannot be capped. |
| A namespace for each worker, on a bridge | Not built. Every pair needs an ARP entry, and the kernel's default limit of 1,024 for all namespaces is reached at 33 workers. |
| **A namespace for each worker, routed**, with `tbf` at both ends of its veth pair | Built. Nodes start through `stowage node`, as on real machines. |

The shared link, `tbf` on loopback, stays as the harsher case: heartbeats and the catalog queue behind the data.

## Checksums
Beyond DuckDB's reach, the cluster computes a checksum of each output, and a file keeps the first one for each job. Later runs, by any
planner or build, must agree with it. This finds errors that depend on the plan or on faults, and none that all runs share, so the report
says that no answer was checked against DuckDB, and how many had nothing to be compared with.

## Making the tests fail first
Each test was run against the code from before congestion was told from death, and was made harder until that failed.

| Test | Settings | On the old code |
|---|---|---|
| Eight jobs that reuse no layout, 8 workers, one link | scale 1, 16 Mbit/s | 7 of 8 failed, in 105 s |
| **The same, as in `SlowNetworkTest`** | scale 0.5, 12 Mbit/s | **7 of 8 failed**; 115 tasks restarted |
| `faults --kinds slow_link,packet_loss` | scale 0.02, 20 Mbit/s for up to 14 s | Passed: jobs waited it out |
| The same | scale 0.2, 20 Mbit/s for up to 42 s | Passed, but two reads failed, which the checker did not count as a failure. It does now. |
| **The same, as in `NetworkFaultsTest`** | scale 0.2, 10 Mbit/s for up to 42 s | **One read failed**; 256 tasks restarted. A narrow catch. |

The slow link of `bench faults` carries 32 other TCP streams, since a test's own tables are too small to keep it full. Packets are lost on
arrival, because TCP learns at once of a packet that is dropped on its way out. 1% loss was not seen to fail anything by itself.

A system could pass all of these by never suspecting any node of having failed. `bench faults detection` therefore cuts one worker
off from another in one direction on the congested link, and then kills one without letting a packet out. A small job must get
around the cut in 30 s, and the death must be declared in 15 s. On the new code they took 11.6 s (5.9 s without the cut) and 9.2
s.

## What the test found later
`SlowNetworkTest` passed when flow control came. After the block codec was changed, its bound on the kernel's bytes no longer held. Every job
was still published and right. The bound was not loosened.

| At c458eee | Carried over useful bytes | Tasks restarted | Useful share of the links |
|---|---|---|---|
| One link of 12 Mbit/s, three runs | 1.28, **1.32**, 1.25 | 0 | 73%, 65%, 74% |
| 2 Mbit/s for each worker | **1.49** | **31**, with `retry_bytes` of 0 | 42% |

Duplicate TCP segments were only 0.4 MB of an excess of 7.6. We fixed three causes: [speculative copies](congestion.md#speculative-tasks) of tasks
that only waited for the link, [third copies](third-copies.md) that repair sent while their writers still did, and
[small exchanges](flow-control.md#small-exchanges) that bypassed the window. At bf71881 the ratio was 1.13 on one link, and 1.10 in each of three runs
with a link for each worker. Useful bytes are still overstated by what the link's compression saves on exchanges.
