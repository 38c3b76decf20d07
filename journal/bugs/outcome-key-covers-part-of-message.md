# A key covered only the first query of its message

**Scripts.** `outcome-key-covers-part-of-message`

**Found by.** A model that tested clients.

**How it showed.** After `set_config('job_key', ...)`, a query and an INSERT in one message, a repeat stored the rows twice. Of two keyed queries, the second read the present tables.

**Cause.** A message became one transaction only for a SET of the key that could be seen ahead, and only if it wrote.

**Fix.** Two keyed queries are a transaction too, and `MessageRunner` applies the rule again whenever the key has changed.

**Test.** `KeyOutcomesTest.aKeyNamesItsWholeMessage`, `KeptRepliesTest.aKeyNamesAllTheQueriesOfItsMessage`
