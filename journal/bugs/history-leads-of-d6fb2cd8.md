# Leads about backups, history and upgrades

Models that tested these parts read them from the code, or saw them once.

## Reproduced and fixed
| What happened | Cause and fix | Test |
|---|---|---|
| AS OF a time read a namesake further down the path, once the first table's whole history had ended. | Nothing was left of the name. `ForgottenNames` keeps the last 20,000 such names, outside the heap, and the read fails with 42P01. [A later fix](history-forgotten-name-means-namesake.md) covers the others. | `TableHistoryTest.aPointMeansNoNamesakeOfATableWhoseHistoryHasEnded` |
| After DROP COLUMN b, ADD COLUMN b and a RESTORE, a view of the new column showed the dropped values. | RESTORE passed the view's column on by name. It now ends that column, and the view must be created again. [A later fix](history-restore-shows-dropped-column.md) covers the drops of version 6. | `TableHistoryTest.aViewOfALaterColumnDoesNotShowItsRestoredNamesake` |
| `BEGIN; GRANT; DELETE; DROP; COMMIT; UNDROP` opened the deleted row to the grantee. | The history kept the published rows with the transaction's grants. It leaves the new grants out if the rows differ. | `HistoryFollowsTableTest.undropUndoesNoRevoke` |
| CLONE and AS OF took a materialized view WITH NO DATA for empty. | Only scans of its name were checked. Both fail with 55000 for its current version. [A later fix](history-version-without-data-reads-empty.md) covers earlier ones. | `TableHistoryTest.aMaterializedViewWithoutDataIsNotTakenForEmpty` |

## Fixed from the code
For a damaged file of a backup, `restore` said "send it again", as for a replica, and gave no URL. It now names the file (`DamagedBackupFolderTest.aRestoreNamesTheDamagedFile`).

A backup to a URL that failed moved `taken_at` in `system.backups`, since it ended with the same command as one that succeeded. That command now carries the time of the last whole backup.
`ClusterBackupTest.aBackupThatFailsIsNotListedAsTaken` checks it.

## Tried on a cluster of version 4
- DROP SUBPARTITION of `extract(julian FROM at)` is refused, by the fix of [the former digits](upgrade-subpartition-keeps-former-digits.md).
- DROP SUBPARTITION of `x::char(3)` took the rows of the WHERE.

## Fixed later
- [A job that is too large for the disks](history-gives-no-room-to-job.md). `Disk.suspect`, whose two readings might have raced, now reads nothing.
- [Files that only older backups need](backup-older-backups-not-checked.md), and [two backups of the catalog to one file](backup-two-to-one-file-share-draft.md).

## Shown not to happen
| Lead | What showed it |
|---|---|
| A DROP after a cancelled COMPACT cannot be undone. | `HousekeepingFaultsTest.aDropAfterACancelledCompactCanBeUndone` |
| ADD COLUMN IF NOT EXISTS across TRUNCATEs grows a full catalog. | `CatalogMemoryLimitTest.alteringNothingBetweenTruncatesDoesNotGrowAFullCatalog`, on the catalog's state. A column that is really new is refused. |
| A drain of over 100,000 files stalls while deletion is suspended. | `ReplicaTrackerTest.whileCollectionIsSuspendedAWorkerGivesUpMoreFilesThanMayBeRevokedAtOnce`, with 125,000 |
| A backup whose member freezes waits 30 minutes. | Each of three real members was frozen in turn, after the first of 9 MB. `catalog backup` succeeded after 23, 5 and 22 seconds. |

## Left as it is
- After CLONE, DROP INDEX of a unique index fails with 42710, since two tables have that name. The error says how to name the table.
- AS OF `now()` gives 42P01 if the table moves up the path after that time, since the search ends at the schema that has the name now. The error says to write the schema.
  `TableHistoryTest.aPointBeforeAMoveUpThePathTakesTheFormerSchemasName` shows both.

## How long the catalog is held up
A real cluster had three members of 1.5 GB and two workers, on a machine of 32 cores whose load was about 100. Other clients sent a COMMENT and a query five times a second, and in the larger run a write too.
Each figure is of one run, in seconds: the statement's time, and the longest that another client waited. A million files did not fit the disk that was at hand.

| Statement | 300,000 files | 550,000 files |
|---|---|---|
| ADD COLUMN | 0.1, 0.1 | 0.2, 0.6 |
| CLONE | 0.5, 0.5 | 2.3, 3.1 |
| TRUNCATE | 3.6, 3.9 | 8.3, 8.9 |
| SET RETENTION | 1.1, 1.1 | 8.8, 18.4 |
| RESTORE | 4.2, 4.1 | 23.7, 23.8 |
| DROP | 3.6, 5.7 | 13.9, 13.8 |
| UNDROP | 7.8, 12.6 | 18.6, 33.7 |
| DROP with PURGE | 3.0, 3.0 | 5.3, 5.4 |
| `backup`, with about 110 MB of live heap | 173, 0.1 | |
| `restore`, with its last step | 208, 1.2 | |

No statement failed, and no worker was declared dead. In the larger run the term stayed the same, and none of 2,631 jobs was retried. So these commands cost only time here.
But a call to the catalog gives up after 20 seconds, so with more files on so slow a machine, other statements may fail. A table of very many versions was not measured.
