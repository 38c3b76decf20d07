# One failed sync left the other files of its batch on disk for good

**Scripts.** `store-failed-sync-leaves-files-for-good`

**Found by.** A model that tested copies and repair.

**How it showed.** The rows of a purged table stayed on a worker until it restarted.

**Cause.** The other files stayed marked as unsynced, and only synced files are collected.

**Fix.** The next inventory syncs them one by one.

**Test.** `LocalDataFileStoreTest.theRestOfABatchWhoseSyncFailedIsListedAsSyncedAndSoCanBeCollected`
