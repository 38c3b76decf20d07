# An attempt to break the last fixes of storage, admission and external files

Tested at a2d21993, and the last point at cfc5fcef, on real local clusters. Most were made by 9b87dbd5, and tried at version 4 and again once finalized. Those for load were new.

**Finds.**
- `job-split-after-drop-reorders-table`: DROP COLUMN of the last key and then SPLIT PARTITION leaves an ordered table out of order (P2). It is a sibling of 6204da70, which did not change that code.
- `sql-jdbc-rounds-described-statement`: with `prepareThreshold=-1`, JDBC still rounds a column whose table was replaced by one with more places (P8). cfc5fcef records scales only when a portal is described.

**What held.**
- a4f44903: at version 4, every file was damaged on two of three workers, twice. Answers were right. In the run that listed them, all copies were replaced within 30 s; in the other, two of ten files were not, probably dead ones that the backup kept.
- 8075b0cb: its script holds. So did ten drains after a backup at version 4, eight with a worker killed, four with old workers and an old coordinator. 600 answers were right, and the restored backup survived the loss of two disks.
- 11a02093: a restore by this release was run by the one before, then upgraded and restored again. A disk from before either restore caught up. A restore still works after one from a missing or damaged file.
- de1a687e: of three drains at once, one was accepted, also after the log was replayed. At version 4 only the command checks, as its entry says; that race was not run.
- 6204da70: about 1,240 random changes of 168 ordered tables never gave wrong rows. At version 5 only the find above lost the order; at version 4 the old effect remains, as its entry says. 37 tables were the same after a restore.
- 81667057 and 7a523b95: seven users in eleven sessions ran 251 jobs on workers of 400 MB, with pauses. All were right, each user had at least 31, and none took over 43 s.
- a68cd971: no node ended in that run, with one pause of 35 s and five of 5 s. Its script holds.
- 3cd12ced and 10e25ce1: 276 COPYs at each version met a refusal, a lost answer or errors at one step of S3, half of them beside a consumer. No row was lost or doubled. Two ended with 40003, which is the known issue of a single file that is taken at once.
  The removed script of 3cd12ced holds at version 5. At version 4 it still delivers twice, since the record needs version 5.
- e0793a4c: folders called `_INCOMPLETE` are refused in a file system, and harmless in S3.
- e8abff52: empty parts read rightly alone and among others. They now count like any file, so an empty part under `day=none` makes `day` a text, and one outside the `name=value` folders or among Parquet files is an error.
- cfc5fcef: export, import and `import --append` keep the values of DECIMALs, with and without a location.

**Changed tests.**
- a4f44903, 6204da70, 81667057 and `FolderPublicationTest` only follow new signatures. 7a523b95 and a68cd971 made their tests stricter.
- 3cd12ced replaced a script by two tests that ask as much, one of them with a death at each step, though of no real process.
- 10e25ce1 has `IcebergReadTest` borrow the files that it may no longer write, with the same rows and conditions. That is as strict.
- ccbed399 accepts a second message, only after finalizing, and only from a member that has stopped at an unknown field of its snapshot. That is as strict about the refusal. The message names no remedy, but docs/upgrades.md does.

**Leads without time.**
- Disks that fail only now and then, at version 4. Only lasting damage was tried.
- While coordinators are old, a copy that they give up wrongly is now deleted in spite of the upgrade's backup.
- A failing disk might make members begin more than one epoch a second, which a restore's epoch assumes they do not.
- The watchdog in coordinators and members with a nearly full heap, and wide Iceberg truncations, were only read.

This is the report as it was made. [The index](README.md) says which of its finds are still open.
