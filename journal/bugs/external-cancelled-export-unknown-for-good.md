# CANCEL JOB left the key of a COPY at 40003 for ever

**Scripts.** `external-cancelled-export-unknown-for-good`

**Found by.** The review before the fixes began.

**How it showed.** Its own client got 57014, and every repeat 40003.

**Cause.** The catalog was never told when publishing began.

**Fix.** A job without a recorded publication is cancelled for certain, and one with it is not cancelled at all (55000).
[Publishing](../external-output.md#publishing) has the protocol.

**Test.** `CopyToLocationTest.theKeyOfAJobThatIsCancelledAtTheLastMomentSaysSo`. The tests that expected 40003 after a late CANCEL JOB now expect the
refusal and a definite success: `aJobThatIsPublishingCannotBeCancelled`, and `IcebergWriteTest.aJobCannotBeCancelledInTheCatalogDuringItsCommit`.

**Cost.** A job whose store is gone for good ends only when its location is dropped.
Below cluster version 5, CANCEL JOB still records 40003, and the job's own client is now told that too, where it used to get 57014.
