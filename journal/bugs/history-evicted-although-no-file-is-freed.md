# History was evicted although no file could be deleted

**Found by** a model that tested the operator's tools.

**How it showed.** Between `catalog restore` and `catalog resume`, a dropped table was evicted for room. Its files stayed, and UNDROP failed.

**Cause.** A version was credited with every file that no table or pin had. But workers also keep dead files after a restore and until `upgrade --finalize`, and a file that several versions hold stays until the last has ended.
Such a file was even counted once for each.

**Fix.** Eviction asks the same test as garbage collection (`ReplicaTracker.collectsFilesOf`). A file of several versions counts once, and only when all of them are among the victims (`EvictionGains`), which one with a retention set by hand never is.
Copies that repair is about to give up do not count towards a full disk, and [mirrors give way first](store-mirrors-fill-the-disks.md).

**Test.** `HistoryEvictionTest`

**Cost.** While files are kept for a restore or an upgrade, the history of that time stays although the disks are full. Evicting it gave no room before either.
