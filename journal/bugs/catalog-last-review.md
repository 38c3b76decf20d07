# What an independent review of the last fixes tried and found

**Found and fixed.**
- [The backup from before an upgrade kept no files](replica-backup-before-upgrade-keeps-no-files.md), and [an EXECUTE's key did not outlast the upgrade](outcome-execute-key-across-upgrade.md).
- [An old member's refusal passed for the catalog's answer](raft-old-member-answers-for-catalog.md).
- [One user could fill the room for keys' names](limits-keys-with-names-fill-catalog.md), which did not follow the heap.
- [Renames on both sides of the upgrade misled temporary views](raft-transaction-across-upgrade-seems-to-drop.md).
- [The upgrade test stopped at a guarded port](raft-late-rollback-meets-guarded-port.md).

**Open.** [A keyed message that is repeated across the releases](outcome-message-key-across-releases.md).

**Attacked.**
- *Rollback.* A cluster of 9b87dbd5 was upgraded and rolled back node by node, and with whole stops, with keyed jobs, DDL and transactions after every step. Nothing failed. The fault test did the same under load.
  The old release restored a backup of new members, and knew its keys.
- *Transactions across the upgrade.* 450 random ones of renames, swaps, inserts and drops, beside another session's inserts and views, each ran at version 4, at version 5 and across. The tables always ended as at one of the two versions.
- *A catalog that has gone back in time.* The only member got its disk from before the upgrade was finalized, and then a later one while the coordinator's folder was emptied. It answered no query and had no file deleted in 15 s of each, and answered rightly on its newest disk.

**Only read.**
- *Ten deaths taken back.* An innocent job fails only after fourteen wrong deaths of its own coordinators, as its entry says.
- *Old commands.* Every change to the catalog since 1bc94d07 waits for version 5, or for a field of it. The one difference in a snapshot of version 4 is a third tag of keys, which the old release skips.
- *Logs of 1bc94d07.* Its recorded files of version 5 still replay. But version 5 is not released, and a few of its rules have changed since: a DROP under another session's temporary view, a COMMIT after its own DROP USER or
  across the upgrade, an eleventh wrong death, and the room for keys. Such a command in the log after the last snapshot would be replayed with another outcome. Move such a cluster by a backup and a restore.
- The gates for large requests, inventories in pages, and a leader that nobody can call.

**Changed tests.** `JobKeyRoomTest` now runs with a capacity, and keeps its bounds. The upgrade test starts its late coordinator in another way.
