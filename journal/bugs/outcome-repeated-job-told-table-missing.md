# A published job with parameters was told that its table was missing when it was sent again

**Scripts.** `outcome-repeated-job-told-table-missing`

**Found by.** The review before the fixes began.

**How it showed.** psycopg 3 and asyncpg describe a statement before they execute it, and got 42P01.

**Cause.** `ClientSession.describe` dropped the catalog's answer that the key had another job.

**Fix.** A keyed write whose Describe fails goes on to its Execute, which gives the first outcome. If the client needs parameters' types that can no
longer be inferred, as asyncpg does, it gets 40003 with the words "has been committed". Guessing text instead would make that driver raise a definite
error of its own.

**Test.** `KeyOutcomesTest.aRepeatWhoseTablesAreGoneIsNotToldThatItFailed`.
