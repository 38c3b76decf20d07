# A snapshot's query was described by the present table

**Found by.** A model that tested clients and transactions.

**How it showed.** With asyncpg, a query failed with 0A000 or 42703 once another session had changed its table's columns.

**Cause.** Describing did not use the transaction's snapshot.

**Fix.** It does, once the transaction has one.

**Test.** `RepeatableReadTest.aQueryIsDescribedAsItWillRun`
