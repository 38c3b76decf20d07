# History was evicted for another session's temporary files

**Found by.** A model that tested the fixes of restore, the catalog and eviction.

**How it showed.** Beside another session's open cursor, a job that fits without it had two dropped tables evicted, although the cursor was closed by then.

**Cause.** [The fix before](history-evicted-for-update-that-fails.md) counted all temporary files of the worker as the job's.

**Fix.** A worker counts each attempt's temporary files, and only those of the job's attempt are subtracted from the room.

**Test.** The script of this name, which failed before the fix.
