# A catalog member comes back

**In short.** A restarted member invalidates its past with a higher term and catches up before it votes, because its disk may be
old.

## The problem
Raft trusts a member to remember its votes and what it acknowledged. Experiments before the design showed two ways in which Ratis
then loses writes: a member on an old disk helps a lagging one to win, and two emptied members elect each other. Both are tests in
`CatalogServerTest`. With a member allowed to vote from its start, both fail.

## Options
Only the last was built. The others were set aside by reasoning.

| | Why not |
|---|---|
| A new voter identity at every start, and a new Raft group after a full restart, as first proposed | Two protocols that must not interleave badly. Every restart, even on a good disk, copies the whole state, and a full one replays a log outside Ratis. |
| A new group at every restart | One protocol, but the whole catalog stops for a snapshot and a reload whenever any member starts. |
| Vote at once, but only for a log as good as the best that was reported | The least code, and we believe it safe. But a member would vote while it is behind, and the promise says that it does not. |
| **Keep the identity; invalidate its earlier votes and acknowledgements with a higher term; catch up; vote** | |

"Catch up, then resume" had been ruled out because a leader never lowers its record of what a follower acknowledged. But that
record is discarded when the leader's term ends, and so do forgotten votes. What is needed is a term above all that the member can
have been in, and a member that is silent may hold any term. So terms come in epochs of 2^32, and an epoch is promised on enough
disks before anyone uses it. `RejoinProtocol` has the steps.

After a full restart the best log may be on one member alone. Nobody can be elected until another has caught up, and only a leader
sends entries. `RejoinLogSender` breaks the circle: it sends its log under the epoch's first term, in which nobody is elected and nothing commits.

All this needs control over which messages reach Ratis, so Ratis speaks through our transport. That also gave one port for each
member, and the cluster's credential on every message.

The price is availability. A member that starts needs all of three members, or four of five, where plain Raft needs a majority. With
one of three away, the other two cannot tell a good disk from the old one that loses writes.
[Excluding absent members](member-exclusion.md) later removed that price where the absence comes first.

## Simulation
`RejoinSimulationTest` runs the production `RejoinProtocol` and `RejoinStatus` in front of a textbook Raft, with three and five members. Messages
are lost, late and repeated; members crash alone and together, and return on old and empty disks. 10,000 seeds for each row:

| Rounds of the protocol (look at the others' logs, promise an epoch, fence older terms) | Seeds that broke a promise |
|---|---|
| None: plain Raft | 760, of which 739 elected a leader without a committed entry |
| Look, fence | 0 |
| Look, promise, fence | 0 |
| Each of the three twice, as built | 0, and every run recovered |

So the simulation does not show that the promise or the repeats are needed. They stay for schedules found by hand, which take a
candidate that is cut off just after a fence, or several members forgetting in turn while one member rejoins. The first simulation
injected faults uniformly at random and caught plain Raft in only 23 of 2,000 seeds. Cutting off a minority and then crashing a
member of the majority brought that to one in thirteen. It remains weak evidence about rare schedules, and it does not run Ratis.

## Real processes
A throwaway driver killed members with SIGKILL, singly and all at once, paused them, and emptied or rolled back their folders. Four
clients wrote and read back their writes, for 150 s. The machine was shared and busy. Unsynced writes were not dropped, so this was
not a true power cut.

| | Faults | Writes confirmed | Lost, doubled or read stale | From launching the JVMs to up |
|---|---|---|---|---|
| Three members | 28 | 8,443 | 0 | 2.4-5.8 s |
| Five, with one kept away after each full kill | 16 | 8,541 | 0 | 3.1-8.2 s, two of them spent waiting for the fifth |

In a warm JVM (`CatalogBenchmark restart`, eight rounds), the next job is published 0.3-0.7 s after the leader has been stopped,
1.1-1.6 s after one member starts, and 1.0-1.3 s after all three start. Most of that is one election timeout. With 30,000 tables an
emptied member is up in 5.4 s.

## What failed
The tests in one process passed while the first two of these were there. Both left a member behind for ever; neither lost data.

- **Relative folders.** Ratis could not send a snapshot from a folder named by a relative path. The driver found it in its first
  minute. The tests now use relative paths.
- **An interrupted catch-up.** The member that sent its snapshot numbered its calls, while Ratis does not number those of its own
  snapshots. If an election interrupted the transfer, the receiving member rejected the new leader's snapshot as stale, again and
  again. It takes a snapshot that outlasts an election, so only `CatalogBenchmark tables 30000 hash 3` shows it; no test in the
  suite does.
- **A restored catalog came up empty.** Ratis clears a folder that it has not formatted itself, snapshot included.
- By reading, not by a test: Ratis does not sync a snapshot that it has received, and starts a failed transfer again without a pause.
  `RatisStateMachine`, `RaftSnapshotStorage` and `RatisTransportAdapter` make up for both.
