# A task that acted on a false claim failed a job that was right

**Scripts.** `external-false-claim-fails-job`

**Found by.** The review before the fixes began.

**How it showed.** A file in the wrong bucket, or a cut within quotes, gave 22012 before another task found the claim false.

**Cause.** Only the error of the task that found it out had the job planned again.

**Fix.** Any error about rows has the job planned again, once, if its files made claims (`ExternalData.meaningOf`).

**Test.** `ReadCsvTest.anErrorOnRowsFromAWrongCutDoesNotFailTheJob`

**Cost.** A job over such files that has a true data error runs twice before it fails.
