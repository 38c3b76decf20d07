# Every account of the machine could read a node's folder and a backup

**Scripts.** `access-files-open-to-all`

**Found by.** The review before the fixes began.

**How it showed.** Under a umask of 022, the locations' keys could be read from a backup or the catalog's log, and the tables' rows from the workers' files.

**Cause.** Only the secrets file was given permissions.

**Fix.** `OwnerOnlyFiles`. A node closes its folder at every start, so folders of earlier releases are closed too; so does a restore. `stowage up` closes the logs, and the cluster's folder if it creates it. A backup is created with mode 600.

**Test.** The script, which stays in `scripts/bugs`, and two new checks in `CatalogServerTest.aBackupRestoresWithCollectionSuspended`.

**Cost.** Another account that read a node's folder or a local cluster's logs no longer can. Backups that exist already keep their mode.
