# A late file took the place of an archived one

**Found by.** A model that tested nights.

**How it showed.** After a loaded file had been archived and a late one had come, the day had only the late one's rows.

**Cause.** A glob had one digest, which does not tell a file that has gone from one that is new.

**Fix.** `InputFingerprint` also keeps counts and sums of the names' hashes, which show whether all are still there. A list of the hashes would not fit a setting beyond a few hundred files, and a count misses one file in place of another. A corrected statement is a new job, and is not checked.

**Test.** `NightInputsTest.aLateFileDoesNotTakeThePlaceOfAnArchivedOne`

**Cost.** Up to about 1,000 characters in a receipt. A file that is delivered again under another name needs `--rerun`.
