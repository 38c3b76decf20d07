# A committed transaction gets a definite error if its repeat fails before its key has arrived

**Scripts.** `outcome-late-key`

**Found by.** [A review of the fixes to outcomes](outcome-review.md).

**How it showed.** `BEGIN`, `CREATE TABLE u`, `SET job_key`, `COMMIT` got 42P07 when it was sent again, as one batch of the extended protocol or as four messages.

**Cause.** Until its key is known, a repeat is taken for a new transaction.

**Fix.** For all that the client has sent before it waits for an answer:
- The messages before a Sync are searched for a key (`BatchPreview`), as a simple-query message already was, so the repeat gets its first outcome.
- If an error comes first, or the key is beyond the 256 messages that are read ahead, the error is held back while the rest of the batch is skipped. It becomes 40003 if that rest sets a key that has been committed or still may be.
- A client that goes on after the error, as psql does, gets 40003 for its `SET job_key` and for its COMMIT, in place of 25P02 and ROLLBACK.

**Why no fix is possible.** What is left is a client that waits for the answer to `CREATE TABLE u` before it sends the key. By then the server has received `BEGIN` and `CREATE TABLE u`,
byte for byte what a new transaction without a key sends, and that one must get 42P07 (P26). Any other answer is wrong for one of the two, and waiting for more would hang both.
It is no breach of P21 either: the error answers a sending that has no key, and nothing of that sending is ever published. Only a reading of "a key that is set anywhere names all of it"
that covers keys which were never sent is broken. The script stays open, so that the limit is listed.

**Test.** `KeyedBatchTest`, and `KeyOutcomesTest.aRepeatThatHasFailedBeforeItsKeyLearnsOfItsOutcomeWhenItSetsIt`. The script, which is expected to fail, shows what is left.

**Cost.** An error of the extended protocol is sent with the next Sync or Flush, or after a second of silence, and no longer at once.

**Closed since** by [claiming keys](../key-claims.md). A key after the first query or write is now refused with 25001, so no such transaction is ever committed. The test is `KeyClaimsTest.aKeyAfterTheFirstQueryOrWriteIsRefusedInEverySending`.
