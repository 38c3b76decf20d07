# A full backup folder never recovered

**Scripts.** `backup-full-folder-never-recovers`

**Found by.** A model that tested the operator's tools.

**How it showed.** After one backup had filled its disk, every later one failed, although the large table was gone.

**Cause.** Unused files were deleted only after a backup had succeeded.

**Fix.** A backup that finds the disk full deletes them and tries again. It first leaves an empty marker, after which copies get new names, so that a late deletion strikes no later backup.

**Test.** The script stays in `scripts/bugs`, because it takes a small file system.
