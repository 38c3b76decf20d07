# A member that restarted while another was down never voted again

**Scripts.** `raft-restarted-member-waits-for-absent-one`

**Found by.** A model that tested the catalog. The manual stated it as a limit.

**How it showed.** Of three members one was down, and a second restarted on its own good disk. The cluster answered nobody until the first was back.

**Cause.** The restarted member could have an old disk, and could have committed entries with the absent one that the third had never seen.

**Fix.** [Members exclude an absent one beforehand](../member-exclusion.md), so that the third is known to have every entry. A member still catches up before it votes, and its disk is still not trusted.

**Test.** `CatalogServerTest.membersRestartOnAnyDiskWhileAMinorityIsDown`, with three and five members and good, empty and old disks. `RejoinSimulationTest` checks safety. The script holds, and was removed.

**Cost.** One call a second between any two members. An excluded member that comes back while a witness is down cannot take its place. Nothing stored changes.
