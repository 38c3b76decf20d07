# A COPY to a single file runs again if its coordinator dies as the file appears, and another system takes the file away before the takeover

**Scripts.** `external-taken-file-published-again`

**Found by.** [A review of the fixes to external files](external-review.md).

**How it showed.** The store completes the upload, a consumer removes the file, and the coordinator is killed. The next one publishes the file a second time.

**Cause.** The URL is as it was before, and the pending file is gone, which is also so after an earlier owner has discarded it.

**Fix.** A new owner no longer discards the pending file, but publishes it, which its token allows only once. If it is gone, a second pending file, the witness, tells why.
That one is never published and is discarded first, so a file that is gone while its witness is there is not written again. [Nor is it confirmed](external-pending-file-taken.md), unless it is at its URL or [its witness is marked](external-taken-file-in-doubt.md).
The file is given up only if the store refuses to publish it, and a coordinator that has lost its job leaves both files alone.

**Test.** `FilePublicationTest`, in a file system and in a real S3 server, with an owner that dies or is paused before each request.
`CopyToLocationTest.aFileThatAConsumerTookBeforeTheTakeoverIsNotPublishedAgain`.

**Cost.** Four more requests for each single file. `Publication.SingleFile` has the field `witness` (version 5).

**Why no fix is possible** for a consumer that takes the hidden pending files along with the output, before the takeover: the store is then exactly as if they had been cleared away unpublished.
The job runs again, since a second delivery is better than a false success.
