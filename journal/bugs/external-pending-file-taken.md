# A COPY to a single file was confirmed although somebody had deleted its pending file

**Scripts.** `external-pending-file-taken`. It was caused by [the witness](external-taken-file-published-again.md).

**Found by.** [A review of the later fixes to external files](external-later-review.md).

**How it showed.** The pending file was deleted just before it was published, and the empty witness was not. The COPY succeeded, and the URL had the old file or none.

**Cause.** A witness without its file was taken to mean that the file had appeared. But the store is then the same whether the file appeared and was taken away, or was deleted unpublished.
The same guess was made when a request was repeated after a lost answer, and when the old file had gone.

**Fix.** A job is confirmed only if the store accepts its file, or a new file is at the URL. If the old one is still there, the job runs again. If none is there and the witness is, or the URL may not be read,
the job ends with "its output may exist", and is neither confirmed nor repeated. A witness that is older than the file would have excluded only clearings by age, so it was not built.
Credentials that may only write get no witness any more, which they could not remove.

**Test.** `FilePublicationTest.aFileThatIsGoneIsNeitherConfirmedNorPublishedAgain` and `aFolderThatWasEmptiedDoesNotShowThatTheFileHasAppeared`, in a file system and a real S3 server.
`CopyToLocationTest.aFileWhosePendingFileWasDeletedIsNotConfirmed` and the two after it. For lost answers, `external-lost-answer-fails-write`.

**Changed tests.** Five checks required a confirmation in a state that a lost file leaves too, so no correct system can pass them and this script. They now require "may exist", and still that nothing is
written twice: `aFileThatWasTakenAwayHasBeenPublished` and `aFileThatCannotBeReadGetsADefiniteOutcome` of `FilePublicationTest`, which have new names,
`CopyToLocationTest.aFileThatAConsumerTookBeforeTheTakeoverIsNotPublishedAgain`, the lost answer under write-only credentials in `external-lost-answer-fails-write`, which has more cases than before,
and in `scripts/publishing-faults` the jobs whose file the consumer has taken before the fault.
That was true of three of them. [The other two are restored, and the rest is an open bug](external-taken-file-in-doubt.md).

**Cost.** Two cases that were rightly confirmed now end in doubt, if the coordinator dies or the answer is lost just as the file appears: a consumer takes it at once, or the credentials may not read it, which
the documents require. Neither arises in a store that accepts a repeated completion, as the real S3 server of the tests does. In S3, a job may run again whose file has the same bytes as the one before it.
