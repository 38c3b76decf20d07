# A symbolic link led a backup into a granted location

**Scripts.** `access-backup-through-link-lands-in-granted-location`

**Found by.** A model that tested rights.

**How it showed.** A backup to a link into a granted folder was not refused.

**Cause.** URLs were compared as texts.

**Fix.** Folders are compared by their real paths.

**Test.** `BackupFolderSharingTest.aFolderOfUnknownOriginOrInAGrantedLocationIsRefused`.
