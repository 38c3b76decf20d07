# A restore did not name the damaged file that stopped it

**Found by.** A model that tested the operator's tools.

**How it showed.** `stowage restore` said "send it again", and gave no URL.

**Cause.** A backup's damaged file was reported as a worker's damaged copy is.

**Fix.** The error names the file's URL.

**Test.** `DamagedBackupFolderTest.aRestoreNamesTheDamagedFile`.
