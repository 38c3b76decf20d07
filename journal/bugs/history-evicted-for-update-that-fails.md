# History is evicted for an UPDATE that fails anyway (open)

**Found by.** A model that tested the fixes of history and backups.

**How it showed.** On full disks an UPDATE had a dropped table evicted, and then failed with 53100.

**Cause.** Not established. Writing may need more room for a moment than the measured output.

**Fix.** None has been tried.

**Test.** The script of this name, which is expected to fail.
