# Leads about backups, history and upgrades

Models that tested these parts read them from the code, or saw them once.

## Reproduced and fixed
| What happened | Cause and fix | Test |
|---|---|---|
| AS OF a time read a namesake further down the path, once the first table's whole history had ended. | Nothing was left of the name. `ForgottenNames` keeps the last 20,000 such names, outside the heap, and the read fails with 42P01. Older names, and those that ended before version 7, are still unknown. | `TableHistoryTest.aPointMeansNoNamesakeOfATableWhoseHistoryHasEnded` |
| After DROP COLUMN b, ADD COLUMN b and a RESTORE, a view of the new column showed the dropped values. | RESTORE passed the view's column on by name. It now ends that column, and the view must be created again. A version that was kept before version 7 has no record of such a drop. | `TableHistoryTest.aViewOfALaterColumnDoesNotShowItsRestoredNamesake` |
| `BEGIN; GRANT; DELETE; DROP; COMMIT; UNDROP` opened the deleted row to the grantee. | The history kept the published rows with the transaction's grants. It leaves the new grants out if the rows differ. | `HistoryFollowsTableTest.undropUndoesNoRevoke` |
| CLONE and AS OF took a materialized view WITH NO DATA for empty. | Only scans of its name were checked. Both fail with 55000 for its current version. An earlier such version still reads as empty. | `TableHistoryTest.aMaterializedViewWithoutDataIsNotTakenForEmpty` |

## Fixed from the code
A backup to a URL that failed moved `taken_at` in `system.backups`, since it ended with the same command as one that succeeded. That command now carries the time of the last whole backup.
`ClusterBackupTest.aBackupThatFailsIsNotListedAsTaken` checks it.

## Tried on a cluster of version 4
- DROP SUBPARTITION of `extract(julian FROM at)` is refused, by the fix of [the former digits](upgrade-subpartition-keeps-former-digits.md).
- DROP SUBPARTITION of `x::char(3)` took the rows of the WHERE.

## Left as it is
After CLONE, DROP INDEX of a unique index fails with 42710, since two tables have that name. The error says how to name the table.

## Not tried
- A cancelled COMPACT of several jobs may lengthen the time in which a DROP cannot be undone.
- Of two plain catalog backups to one file at once, the one whose pin has been freed may replace the other's file.
- AS OF `now()` gave 42P01 beside SET SCHEMA.
- A job that is too large for the disks evicts all default history. Damage to a file that only older backups need is not noticed.
- PURGE, SET RETENTION and a restore's last step are each one long command. A backup whose member freezes may wait 30 minutes.
