# Two COPYs that no catalog kept apart left a confirmed folder unreadable

**Scripts.** None.

**Found by.** [A review of the fixes to external files](external-review.md).

**How it showed.** Two jobs with OVERWRITE wrote one folder, one of them through a symbolic link. In one of 131 rounds one was confirmed, the other failed, and `_INCOMPLETE` stayed. Two clusters can do the same.

**Cause.** The second job took the first one's marker, and so had no whole output to go back to when it failed.

**Fix.** The marker says how many files its COPY has. A job that finds one settles that COPY first, as its next owner would.

**Test.** `FolderPublicationTest.aCopyOfAnotherClusterThatFailsMeanwhileLeavesOneWholeOutput`

**Cost.** A fifth line in `_INCOMPLETE`. A job whose output the other has finished and then replaced may still report an error.
