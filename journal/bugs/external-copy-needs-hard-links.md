# A COPY to a folder failed in a file system without hard links

**Scripts.** `external-copy-needs-hard-links`

**Found by.** [A review of the fixes to external files](external-review.md).

**How it showed.** It failed with 58030 once its query had run. [The fix for a full disk](external-full-disk-spoils-export.md) caused it.

**Cause.** `_INCOMPLETE` was published only by a link.

**Fix.** Where a link fails, the marker is renamed unless there is one. That is fenced as a link is, and the catalog keeps a cluster's jobs apart.

**Test.** The script, which stays because it makes system calls fail.

**Cost.** In such a file system, two clusters can claim one folder in the same instant.
