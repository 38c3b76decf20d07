# Faults on real catalog members

The [model of rejoining](rejoin.md) and [the simulation](simulation.md) have a Raft of their own, without snapshots or files. The bugs that lost
confirmed writes were all where our code meets Ratis. So `scripts/catalog-faults` runs real members as processes, with three clients that write
enough for a snapshot every few seconds, and inflicts one fault after another. After each, all members must be up within a minute, and every
confirmed write must be there exactly once. `CatalogFaultEpisodesTest` runs one episode of each kind.

| Fault | What happens |
|---|---|
| `LEADER_PAUSED` | For up to three seconds |
| `LEADER_DEPOSED_AND_SENT_A_SNAPSHOT` | It is left with uncommitted entries. Then a member is emptied, and the leader changes twice. |
| `KILLED_WHILE_REJOINING` | At a random moment after its start, when it needs a snapshot |
| `SEGMENT_DAMAGED` | A flipped bit, a zeroed block, a cut or a deleted file, in half of the episodes with a kill of all members |
| `LEADERS_SNAPSHOT_DAMAGED` | While a follower needs it, and then all members are killed |
| `TERM_FILE_LOST`, `EMPTY_DISK` | In half of the episodes with a kill of all members |
| `OLD_DISK` | A bare majority confirms writes. One of it comes back on an old disk, together with those that missed them. |

## Can it fail?
- At 9b87dbd5, `TERM_FILE_LOST` failed in its first episode and `LEADERS_SNAPSHOT_DAMAGED` in its fifth.
- Eight episodes of the deposed leader passed there. Probably its next snapshot purges the stale entries before another member asks for them. `RaftReplicaTest` is what
  shows [that bug](bugs/raft-stale-entries-under-snapshot.md).
- `OLD_DISK` catches the planted bug `catalog-member-trusts-disk`.

Processes are killed, but no power is cut, so unsynced writes survive.

## A recorded run
523 episodes passed, with 78,597 confirmed writes: 50 each of the seeds 1 to 6 on three members and of 7, 8, 10 and 11 on five, and 23 of seed 9 on five.
The machine had 32 cores and a load of 50 to 130. All members were up a median of 4.0 s after the fault had ended, and at most 18 s after it.

Seed 9 ended in its 24th episode, because a member of another test's cluster took the port of a killed member, which then could not listen. It was
not run again. Runs in different processes drew their ports without regard for each other. Now each claims a port by holding the UDP port of that number.
