# A restore of the catalog closed the new history to grantees

**Found by.** A model that tested the operator's tools.

**How it showed.** AS OF and REPEATABLE READ failed with 42501 for versions from after the restore.

**Cause.** Grants are dated by the history's serial number, and the restored history counted from 1 again.

**Fix.** It [begins after the forgotten one](backup-catalog-restore-breaks-repeatable-read.md).

**Test.** `BackupAndRestoreTest.aRestoredHistoryBeginsAfterTheForgottenOne`. `scripts/bugs/backup-catalog-restore-closes-history-to-grantees.py` stays for the grantee's reads after a real restore.
