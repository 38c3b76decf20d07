# A restore that broke off was refused once the folder had a newer backup

**Scripts.** `backup-broken-off-restore-refuses-to-run-again`

**Found by.** A model that tested backups and history.

**How it showed.** The second `restore` said that the cluster was not new.

**Cause.** The ids that the first had reserved were taken for created objects.

**Fix.** `BeginRestore` names the backup's origin. Any backup of that cluster is taken while no object exists and no file was ever written. Another cluster's is not, since its files could have the same ids as those that have arrived.

**Test.** `BackupAndRestoreTest.aRestoreThatBrokeOffGoesOnWithAnyBackupOfThatCluster`.
