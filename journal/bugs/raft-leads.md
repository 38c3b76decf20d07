# Leads on the catalog's log

**Ratis matches appends by their first index only.** Confirmed: a follower whose sync had stalled acknowledged a new leader's different entries without
writing them. That code is switched off in `RatisSettings`, and `RaftMessageGate` lets one message in at a time.
`RaftReplicaTest.aNewLeadersEntriesAreWrittenEvenIfTheyArriveDuringAStalledSync` shows it. The gate also closes three gaps that were only read from
Ratis's code: entries that were sent again were acknowledged before they were synced, a vote could be granted between an append's check of the term and its
write, and a message that names no previous entry committed one entry too many. It costs a vote the wait for a sync that is under way.

**A kill between the two renames of an installation.** Confirmed. The old snapshot's folder is now put back at the next start.
`RaftReplicaTest.aKillBetweenTheRenamesOfAnInstallationKeepsTheOldSnapshot`.

**A passing read error cut the log.** Confirmed, with a segment that could not be opened once: it was taken for empty. Now the start fails and is tried
again. An error of the device is retried for 30 seconds, and only then counts as damage. `RaftReplicaTest.aReadThatFailsCutsNothingOff`.

**No room for the snapshot.** True by the code; the loop itself was not reproduced. A member that failed while it was being sent a snapshot now deletes
the part that it has, and rejoins only once it can write a file of the whole size. `CatalogMemberFolderTest.aMemberWithoutRoomForTheSnapshotDoesNotRejoin`
tests that check alone.

**File ids were used again after a rollback.** Confirmed by the script of [the rollback](raft-rollback-deletes-confirmed-files.md), and fixed with it: the
sequence skips ahead after every restart. `CatalogRollbackTest.aWorkersFileStopsTheCatalogHoweverMuchHasHappenedSince`.

## The weak spot W13
- **Writes lost without notice.** Fixed: [old disks](raft-rollback-deletes-confirmed-files.md) and [damaged logs](raft-single-member-forgets-silently.md) stop the
  catalog. Writes that are on no disk any more cannot be brought back, but their files are kept.
- **Of three members, one that restarts waits while another is down.** No fix is possible. Say that A is down, B has restarted, and C runs. If A and B
  committed an entry that C lacks and B's disk is old, then B and C see exactly what they would see if that entry had never existed. Going on would lose a
  confirmed write to a single old disk. Five members do not have this limit.
- **A cluster that loses nearly everything on its first day.** No fix is possible while no node that kept its folder has been heard from: every disk that
  answers is the same as in a new cluster. The first such node stops the catalog, and nothing of its own is deleted.
