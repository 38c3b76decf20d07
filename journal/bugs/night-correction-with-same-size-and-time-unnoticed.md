# A corrected file with the same size and time went unnoticed

**Found by.** A model that tested nights.

**How it showed.** The night stayed done, with the old rows.

**Cause.** A file system's version of a file is its time of modification, which a program can set.

**Fix.** A night's fingerprint also has the time of the inode's last change. A hash of the bytes would have the coordinator read every input of every run.

**Test.** `NightWatchesTest.aCorrectedFileMayHaveItsFormerSizeAndTime`

**Cost.** One more `stat` for each file. After a `chmod`, or when an archived file is brought back, its job runs again. If that job appends, it is stale, and the night needs `--ignore-changes`.
