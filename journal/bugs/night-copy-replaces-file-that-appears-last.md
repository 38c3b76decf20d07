# A rerun's COPY replaced files that appeared after its last check

**Found by.** [The model that gave exports receipts](night-rerun-replaces-anothers-export.md), from the code.

**How it showed.** It was never seen. A file or folder that was written between `prepare` and `publish` would have been replaced.

**Cause.** A request to the catalog lay between the check and the publication, and a job's next owner published with no check.

**Fix.** A folder is checked again once `_INCOMPLETE` keeps other COPYs out. A single file is published only if its name is free or has the version that was checked, which S3 compares itself (`If-Match`). The catalog records that for the next owner.

A file system has no call that compares and renames, so at first a file that arrived between one `stat` and the `rename` was still lost. `FileExchange` now swaps the two names with `RENAME_EXCHANGE`,
looks at what it has displaced, and swaps another's file back. The job counts as published, with the other writer just after it, and its receipt names its own version, so the next rerun spares that file too.

| Option | Outcome |
|---|---|
| Link the old file aside, then rename | It sees a write in place, but loses a file that is renamed in between. |
| Move the old file aside, then take the free name | Readers find no file for a moment, on every rerun. |
| Swap the pending file itself | A token must work once. The old file would then lie under the token's name, and a second owner would publish it. |
| Move the pending file to a name of one's own, then swap | Chosen. The next owner takes that name away, and tells by the version in it how far the swap had come. |

We had guessed that a crash would lose the displaced file. It does not: the job's next owner puts it back, and the job ends with 40003. NFS cannot swap names, and keeps the old gap.

**Test.** `FilePublicationTest.aRerunKeepsWhatAppearsAfterItsLastCheck`, `aRerunKeepsWhatAppearsJustBeforeItsRename`, `aSwapThatWasCutShortLosesNoFile` and `aRerunReplacesItsOwnFile`.

**Cost.** One more look at the target, and a field in `Publication`. A rerun renames twice, and its next owner lists the folder.
