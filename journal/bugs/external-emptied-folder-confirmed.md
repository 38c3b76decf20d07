# A COPY was confirmed with a part of its files and no marker, if somebody emptied its folder while they appeared

**Scripts.** None.

**Found by.** [A review of the fixes of publishing](external-last-review.md), by reading.

**How it showed.** `_INCOMPLETE` and the first files were deleted, and the others appeared, as pending files in S3 still can. The COPY succeeded, though its folder had only some rows and never got `_SUCCESS`.

**Cause.** An owner that has seen all its files appear [undoes nothing](external-taken-folder-published-again.md), and took the loss of its marker for the work of a later COPY.

**Fix.** With neither marker and only some of its files, before it has written `_SUCCESS`, the job ends with "its output may exist" and says what was deleted.
The store is the same whether a cleaner destroyed those files or a consumer took them. A confirmation would hide the first, and a second run would serve the second twice. The other files stay, for the same reason.

**Test.** `FolderPublicationTest.aCopyOfWhichOnlyAnUnmarkedPartIsLeftIsNeitherConfirmedNorRepeated`, in a file system and in a real S3 server.

**Cost.** A consumer that takes `_INCOMPLETE` along with files, without waiting for `_SUCCESS`, can now make the job end in doubt. The guarantees name this among the ways to destroy the evidence.
