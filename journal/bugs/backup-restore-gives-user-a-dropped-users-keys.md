# A restored user gets the keys of a user who was dropped before the restore (open)

**Found by.** A model that tested the fixes of restore, the catalog and eviction.

**How it showed.** A superuser was created in the new cluster, so the restore was refused. That user ran a keyed query and was dropped, as the error advises. After the restore, a user of the backup got its kept rows under the same key and text.

**Cause.** Keys know a user only by the id of the job that created it, and [the check](backup-restore-gives-user-anothers-keys.md) sees only users that still exist.

**Fix.** **None; it is open,** and no fix was tried. A restore would have to end the keys that the new cluster has recorded for such ids.

**Test.** The script of this name, an expected failure.
