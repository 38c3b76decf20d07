# The job API called a published write cancelled

**Scripts.** `outcome-api-cancel-after-publishing`

**Found by.** The review before the fixes began.

**How it showed.** An EXPLAIN ANALYZE of an INSERT was cancelled while its plan waited to be fetched.

**Cause.** `HttpJob` failed every job that was ready.

**Fix.** Once its write has returned, such a job ends as done, whatever happens to the rows of its plan.

**Test.** `HttpJobApiTest.aWriteThatHasBeenPublishedIsNotCancelled`.
