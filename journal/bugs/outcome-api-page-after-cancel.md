# After a late cancel, the job API answered a published write's fetch with 55000

**Scripts.** `outcome-api-page-after-cancel`

**Found by.** [The promise check](../promise-check.md), with seed 201.

**How it showed.** In [the promise check](../promise-check.md), first with seed 201. A client cancelled an EXPLAIN ANALYZE of an INSERT, was told `ready`,
fetched page 0, and got a definite error, although the rows were published.

**Cause.** The fix of [`outcome-api-cancel-after-publishing`](outcome-api-cancel-after-publishing.md) ends such a job as done with no page. It does so on
another thread, after the cancel has been answered.

**Fix.** The next page of a published job that has lost its rows is an empty last one.

**Test.** The script, which stays in `scripts/bugs`.
