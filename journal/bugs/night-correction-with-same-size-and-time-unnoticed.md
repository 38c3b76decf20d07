# A corrected file with the same size and time went unnoticed

**Found by.** A model that tested nights.

**How it showed.** The night stayed done, with the old rows.

**Cause.** A file system's version of a file is its time of modification, which a program can set.

**Fix.** `ContentFingerprint` hashes the bytes of an input of up to 1,000 files and 32 MB, and takes the times of the inodes' last changes of a larger one. Hashing all would have one coordinator read a night's whole input. The times alone, which were tried first, made an append stale when its archived file was brought back. The receipt has this beside the old digest, so earlier receipts stay valid.

**Test.** `NightChangesTest.aCorrectionMayKeepTheSizeAndTimeOfItsFile` and `aFileThatIsBroughtBackIsNoChange`, and `NightWatchesTest.aCorrectedFileMayHaveItsFormerSizeAndTime`

**Cost.** The coordinator reads up to 32 MB for each input in a file system, when its job is sent and when the night is run again. For a larger input, a `chmod` or a move has the job run again. If that job appends, it is stale, and the night needs `--ignore-changes`.
