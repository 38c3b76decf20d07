# What a new hunt in the catalog tried and found

**Found and fixed.**
- [A job that only froze its coordinators was taken over without end](job-freezing-job-taken-over-for-ever.md).
- [Keys that keep names could fill the catalog's heap](limits-keys-with-names-fill-catalog.md).
- [A transaction that was open while the upgrade was finalized seemed to drop its tables](raft-transaction-across-upgrade-seems-to-drop.md), and [its repeat was refused](outcome-key-open-across-upgrade.md).
- [An older coordinator refused the repeat of a transaction](outcome-key-unknown-to-older-coordinator.md). That entry says what is left.

**Found, and fixed later.** [An EXECUTE's key did not outlast the upgrade](outcome-execute-key-across-upgrade.md), and [the backup from before an upgrade kept no files](replica-backup-before-upgrade-keeps-no-files.md).

**Attacked, and nothing found.** The programs for this were thrown away.
- *The log.* 294 episodes on processes of 1, 3 and 5 members, under writes. A preloaded library killed a member before or after a random rename, deletion, truncation, new folder or sync, failed that call with EIO, or stalled it
  for 7 to 9 s. That struck during starts, snapshots, their installation, the cutting of a deposed leader's log, and rejoining from empty and old disks. The leader's snapshot was also deleted, cut or damaged while it ran.
  Leaders whose syncs stalled stepped down. After each episode every member was up and applying entries, and every confirmed write was there once. No intact log was set aside. Unsynced data was never lost, so these were no true power cuts.
- *An unreadable log.* In 26 of the episodes the leader's closed segments were damaged or deleted after they had left its cache, while it could write no snapshot and a follower was behind. Most also had one of those faults.
- *Pages and listings.* For five minutes the leader was paused, killed or emptied every few seconds, or a worker killed. Meanwhile a table whose manifest and commits take several pages was read, updated and replaced, a listing of several pages was read during renames,
  and backups were taken. No client got an error or a wrong answer. A restored backup had every row, although one table had been rewritten and one dropped since.
- *Snapshots against replay.* 33,000 recorded commands, from the coordinator's tests and from random DDL, grants and transactions of five sessions, were each applied both to the running state and to one loaded from its snapshot. Replies, images and
  the counted memory were equal, also with capacities that were just too small.
- *Old against new members.* 29,000 commands of version 4, 11,700 of them from a cluster of 9b87dbd5, were applied by both releases. They accepted the same ones, and the old release read every new image. The images were
  equal but for the order of deletion vectors. Since the comparison ignored the order of bytes, it could have missed another change of order.
- *Backups' pins.* Thirty-odd of the coordinator's test classes ran with a backup pinned after every commit. Four tests failed, which expect files to be deleted, and one that spills timed out on a busy machine.
- *An upgrade* from 9b87dbd5 node by node, with keyed jobs sent to coordinators of both releases, and then restarts and a third coordinator.

**Only read.** The guard against a catalog that has gone back in time, which raised no false alarm in any of this. The gates for large requests and answers, the limits on memory, and a leader that nobody can call.

**Cleared.**
- A restored catalog keeps the old versions that only earlier backups pinned. Their files have no holders, and the next backup or release forgets them.
- A Submit that a full catalog rejects leaves its job recorded. Its coordinator then ends it.
- psycopg's "cannot exit pipeline mode while busy", after a batch whose COMMIT fails, is the same with PostgreSQL.

**Not promised, and now in docs/upgrades.md.** Going back to the backup after an upgrade has been finalized takes a stop of all nodes, since running coordinators go on guarding each other's ports.
