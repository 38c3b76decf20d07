# Hundreds of late files with old times make a job stale (open)

**Found by.** The model that fixed [the likelier case](night-many-late-files-taken-for-lost.md).

**How it showed.** 500 files came into a folder of 1,500, with earlier times of modification than those. The job was stale, since too many were new to tell that none was lost. `--rerun FILE:LINE` loads them.

**Cause.** A receipt has only counts and sums of the names' hashes, and the search for many new files succeeds only among the newest.

**Fix.** None. A wider search would meet false matches of the 32-bit sums, and so miss lost files. Knowing takes some bits for each file, and a receipt has about 4,000 characters. Keeping the names elsewhere in the catalog was not built.

**Test.** The script, as an expected failure.
