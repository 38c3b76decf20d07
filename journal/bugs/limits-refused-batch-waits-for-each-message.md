# A batch that found no room waited 30 s for each of its messages

**Scripts.** `limits-refused-batch-waits-for-each-message`

**Found by.** A tester who tried to break [the fix that lets small messages wait](limits-small-result-refused-beside-large-statements.md), which had caused it.

**How it showed.** Beside a large statement that held all of the user's memory, a batch of twenty rows of 60 KB had no answer after 65 s.

**Cause.** The messages after the refused one are skipped, but each waited for room first.

**Fix.** After a refusal nothing waits until the next request.

**Test.** `ClientMemoryTest.theMessagesAfterARefusedOneDoNotWait`.

**Cost.** None.
