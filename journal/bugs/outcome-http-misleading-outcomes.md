# The job API answered "done" to statements that do nothing there

**Scripts.** `outcome-http-misleading-outcomes`

**Found by.** The review before the fixes began.

**How it showed.** BEGIN, DELETE and ROLLBACK were all done, and the rows were gone. An empty `job_key` among the settings undid `key`.

**Cause.** Each request has a session of its own, and the key and the settings shared one map.

**Fix.** Transactions, SET and temporary objects are refused with 0A000, and a key that is given twice with status 400.

**Test.** `HttpJobApiTest.whatWouldEndWithItsJobIsRefused` and `aKeyCannotBeGivenTwice`.
