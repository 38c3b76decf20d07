# A corrected file with the same size and time goes unnoticed (open)

**Found by.** A model that tested nights.

**How it showed.** The night stayed done, with the old rows. `--rerun` reads the file.

**Cause.** A file system's version of a file is its time of modification.

**Fix.** None. Both options were reasoned, and neither was built. The time of the inode's last change also moves with `chmod`, or when an archived file is brought back, and each of those would make an append stale for good. A hash of the bytes would have the coordinator read every input of every run.

**Test.** The script, as an expected failure.
