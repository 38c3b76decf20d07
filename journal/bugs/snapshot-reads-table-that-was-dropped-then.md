# A snapshot read a table that had been dropped then

**Found by.** A model that tested clients and transactions.

**How it showed.** After an UNDROP, a REPEATABLE READ transaction counted three rows twice.

**Cause.** It took the table's newest entry up to the snapshot, although that had ended.

**Fix.** An UNDROP gives the table a new date in `ObjectDates`, so the query fails with 40001.

**Test.** `RepeatableReadTest.aQueryWhoseMeaningHasChangedSinceFails`
