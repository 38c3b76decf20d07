# A COPY to a single file ran again if it appeared, and was taken, just as its owner gave it up

**Scripts.** `external-withdrawn-file-published-again`, and `external-repeated-abort-hides-file`.

**Later.** It has since been closed: see [publishing only goes forward](../publishing-goes-forward.md).

**Found by.** [A review of the fixes of publishing](external-last-review.md), by reading.

**How it showed.** The store refuses the job's owner, which decides to discard the file. Just then an earlier owner's request publishes it, and a consumer takes it. The job ran again, and would deliver its rows twice.

**Cause.** The owner paid no heed to having found nothing to discard.

**Fix.** The job runs again only if its owner has discarded the pending file itself, or the old file is still at the URL. Otherwise it is confirmed if its file is there, and ends with "its output may exist" if not.
In S3, a repeated abort that finds no upload no longer counts as having discarded it, since the upload may have been completed instead.

**Attempt.** Discarding the file before its witness would let the mark confirm the job. But an owner that died between the two would leave a doubt although nobody had touched anything, so the order stays.
What is left belongs to [the open bug](external-taken-file-in-doubt.md), and needs the refusal, the late request and the consumer all at once. The file is still taken for unpublished if its owner also dies before it has ended the job,
or if in S3 it appears just before the abort, and the store accepts that all the same. The first owner then reports the store's refusal, which the open script shows. A later owner runs the job again, which was only read from the code.

**Why no fix is possible** for the accepted abort: the store's answers and contents are the same as when the abort has discarded the file. Only ending every refused COPY with "its output may exist" would be safe, and then no refusal by the store would have a definite outcome.

**Test.** `FilePublicationTest.aFileThatAppearsAndIsTakenWhileItIsGivenUpIsNotWrittenAgain`, before each step, in a file system and in a real S3 server. There it leaves out the abort, which that server accepts.
`external-repeated-abort-hides-file` stays as the test of the repeated abort, since it needs a store that loses an answer.

**Cost.** One more request when a file is given up. A COPY that the store refuses, and whose abort's answer is lost too, ends with "its output may exist" unless an old file is still at its URL.
