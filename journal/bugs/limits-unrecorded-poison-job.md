# A statement that killed a coordinator while it was planned went on to kill the next

**Scripts.** None; it was W11 in the list of promises.

**Found by.** The author of [the list of promises](../promises-audit.md#where-the-documents-promise-less), as its weak spot W11.

**How it showed.** It was among the open problems: a job was recorded only when it began, so the catalog counted no crash, and its client sent it to
one coordinator after another.

**Cause.** Submit and Begin share one log entry, which comes after planning.

**Fix.** A job with a key is recorded as soon as its plan passes 4 MB (`LargePlanRecorder`). When it is sent again, planning stops at that size, and
[the rule for jobs that kill nodes](../poison-jobs.md) ends it. A job without a key is not recorded early, because nothing else would pass it on, and
no client may send it again by itself.

**Test.** `HostileClientTest.aJobWithAKeyIsRecordedBeforeItsPlanIsLarge`.

**Cost.** One more log entry for such a job.
