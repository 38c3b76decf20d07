# A COPY to a single file ran again if it appeared, and was taken, just as its owner gave it up

**Scripts.** None.

**Found by.** [A review of the fixes of publishing](external-last-review.md), by reading.

**How it showed.** The store refuses the job's owner, which decides to discard the file. Just then an earlier owner's request publishes it, and a consumer takes it. The job ran again, and would deliver its rows twice.

**Cause.** The owner paid no heed to having found nothing to discard.

**Fix.** The job runs again only if its owner has discarded the pending file itself, or the old file is still at the URL. Otherwise it is confirmed if its file is there, and ends with "its output may exist" if not.

**Attempt.** Discarding the file before its witness would let the mark confirm the job. But an owner that died between the two would leave a doubt although nobody had touched anything, so the order stays.
What is left belongs to [the open bug](external-taken-file-in-doubt.md), and needs the refusal, the late request and the consumer all at once. The job still runs again if its owner also dies before it has ended the job,
or if in S3 the file appears just before the abort, and the store accepts that all the same or the abort has to be repeated.

**Test.** `FilePublicationTest.aFileThatAppearsAndIsTakenWhileItIsGivenUpIsNotWrittenAgain`, before each step, in a file system and in a real S3 server. There it leaves out the abort, which that server accepts.

**Cost.** One more request when a file is given up.
