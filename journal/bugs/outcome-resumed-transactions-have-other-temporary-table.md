# Resumed transactions of a batch got another temporary table

**Found by.** The model that fixed [its sibling](outcome-resumed-batch-has-other-temporary-table.md).

**How it showed.** A batch that was resumed on a new connection lost rows and stored others twice.

**Cause.** The repeat of a transaction read `random()` anew. It skipped DROP INDEX, whose name did not count as temporary.

**Fix.** In a declared batch, a write to a temporary table keeps its `now()` and a checksum of the table. The repeat gets that time, and leaves a placeholder if the checksum differs. Looking for `random()` in the text would miss views, defaults, files and `row_number() OVER ()`. An index of a temporary table now resolves to the temporary schema. With both, a temporary write that is sent by itself can be resumed too.

Outside a declared batch the repeat still reads anew, as the manual has said: one transaction publishes from one reading.

**Test.** `ResentBatchTest.aBatchIsNotResumedFromAnotherTemporaryTable` and `aBatchWithATemporaryTableIsResumedFromAnyPart`

**Cost.** One more job for each such write, which reads the whole table, unless the client sends all the values. A field in `KeptReplies`.
