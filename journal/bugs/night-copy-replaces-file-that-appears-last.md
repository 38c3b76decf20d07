# A rerun's COPY replaced files that appeared after its last check

**Found by.** [The model that gave exports receipts](night-rerun-replaces-anothers-export.md), from the code.

**How it showed.** It was never seen. A file or folder that was written between `prepare` and `publish` would have been replaced.

**Cause.** A request to the catalog lay between the check and the publication, and a job's next owner published with no check.

**Fix.** A folder is checked again once `_INCOMPLETE` keeps other COPYs out. A single file is published only if its name is free or has the version that was checked, which S3 compares itself (`If-Match`). The catalog records that for the next owner.

A file system has no call that compares and renames. So there, an existing file that is replaced between one `stat` and the `rename` after it is still lost. Exchanging the two and swapping back would show readers the wrong file, and lose it in a crash.

**Test.** `FilePublicationTest.aRerunKeepsWhatAppearsAfterItsLastCheck` and `aRerunReplacesItsOwnFile`. The script `night-copy-replaces-file-that-appears-last` shows what is left, as an expected failure.

**Cost.** One more look at the target, and a field in `Publication`.
