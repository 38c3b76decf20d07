# New folders, and the file of `stowage export`, were not synced

**Scripts.** `external-output-not-synced`

**Found by.** The review before the fixes began.

**How it showed.** A power cut could have taken away a confirmed Iceberg table or export.

**Cause.** Nothing synced them.

**Fix.** `DurableFolders` syncs the parent of each new folder. An export syncs its file, renames it, and syncs its folder.

**Test.** The script, which stays, and was changed as [that of the other sync bug](external-export-not-synced.md) was.
