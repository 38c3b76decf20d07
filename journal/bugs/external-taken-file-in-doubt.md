# A COPY to a single file that a consumer took at once ended with "its output may exist"

**Scripts.** `external-taken-file-in-doubt`. It was caused by [the fix for a false confirmation](external-pending-file-taken.md), which is kept, since that was worse.

**Later.** It is now a stated limit: see [publishing only goes forward](../publishing-goes-forward.md).

**Found by.** [A review of the fixes of publishing](external-last-review.md).

**How it showed.** The file appears and is taken, and its coordinator dies, is paused or loses the catalog at any time before the job has ended.

**Cause.** The coordinator had seen the file appear, but left no trace of that. The next one found only that things were missing, which a deletion explains too.

**Fix.** Whoever sees the file appear marks its witness. In a file system that is a rename, as the very next call and before the sync. In S3 it is one more part of the witness's upload.
No deletion makes a mark, so a mark confirms the job. A new owner now also syncs the folder before it confirms a file that the dead one had moved.

**Why no fix is possible** for what is left: a fault between those two calls, or a lost answer. Compare two histories, in which the coordinator sends its request and learns nothing more.
In the first the store publishes the file, and a consumer deletes it. In the second somebody deletes the pending file, and the request fails or never arrives. Publishing removes the pending file's name and makes
the URL's, and does nothing else, so both leave the same names with the same contents. A confirmation is false in the second, an error is false in the first, and a second run delivers the first twice.
Credentials that may only write see the same in both without any consumer. Other evidence does not help:
- A second hard link has a count of one in both. An older witness excludes only a clearing by age.
- Publishing by a link would change the file's `ctime`, but so does a `chmod`. A link cannot replace a file either, and a paused owner could make it again.
- `RENAME_EXCHANGE` and `RENAME_WHITEOUT` leave a trace, but NFS has neither, and a paused owner's repetition would publish that trace.
- A repeated completion is tried first, and settles the job in a store that accepts it. A condition on the ETag needs the right to read.

**Test.** Restored: `CopyToLocationTest.aFileThatAConsumerTookBeforeTheTakeoverIsNotPublishedAgain`, word for word, and `FilePublicationTest.aFileThatWasTakenAwayHasBeenPublished`, whose
first owner now publishes as a real one does. `scripts/publishing-faults` allows the doubt only at the two steps between the file's appearance and the mark. The script has the checks that cannot be restored.

**Cost.** One more request for each single file. In S3 the mark is seen only with the right to list an upload's parts.
