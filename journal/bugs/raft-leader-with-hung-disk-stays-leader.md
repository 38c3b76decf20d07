# A leader whose disk hung stayed leader

**Scripts.** `raft-leader-with-hung-disk-stays-leader`, which is new.

**Found by.** Not recorded.

**How it showed.** While the syncs of the leader's log did not return, no write was confirmed, although two healthy members were running.

**Cause.** Ratis commits only what the leader has synced itself, and its heartbeats do not depend on the disk.

**Fix.** A leader steps down when one entry has waited five seconds for its sync, as it does when [nobody can call
it](raft-unreachable-leader-stays-leader.md).

**Test.** The script, since it takes a stalled system call to show this.

**Cost.** A disk that stalls for that long costs an election.
