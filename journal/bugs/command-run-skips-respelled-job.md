# A resumed night called a job done whose spelling and search path had both changed

**Scripts.** `command-run-skips-respelled-job`

**Found by.** [A second review of the later fixes](second-review.md).

**How it showed.** The file gained a `SET search_path` and was reformatted. The night reported success, and the table of the new schema stayed empty.

**Cause.** The fix of [`command-run-cannot-resume`](command-run-cannot-resume.md) asked only whether the key's job was done. The error about the text hid that the settings differed too.

**Fix.** The first fix sent the done job's text from `system.jobs` again under the key. A review broke it twice. The text of a transaction with one write is `COMMIT`, which always succeeds,
so that transaction was called done under any search path, even with its spelling unchanged. And a text of more than 4,096 characters is cut there, so it never matched.
Now [the error itself says whether the settings differ](command-run-reformatted-transaction.md), and nothing is sent again.

**Test.** `CommandOutcomesTest.aJobIsNotCalledDoneUnderAnotherSearchPath`, which has gained two cases with transactions, and `aNightIsResumedThoughATransactionOrALongStatementHasBeenReformatted`.
