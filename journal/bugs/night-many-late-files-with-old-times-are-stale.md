# Hundreds of late files with old times make a job stale

**Found by.** The model that fixed [the likelier case](night-many-late-files-taken-for-lost.md).

**How it showed.** 500 files came into a folder of 1,500, with earlier times of modification than those. The job was stale, since too many were new to tell that none was lost. `--rerun FILE:LINE` loads them.

**Cause.** A receipt has only counts and sums of the names' hashes, and the search for many new files succeeds only among the newest.

**Fix.** [The night's record](../night-mending.md) keeps a mark of each file, so a lost one is told from any number of new ones.

**Test.** The script of the same name.
