# Clones in one transaction escaped max_stored_bytes

**Scripts.** `access-clones-in-transaction-escape-stored-bytes-limit`, `access-renames-and-clones-escape-stored-bytes-limit`

**Found by.** A model that tested rights.

**How it showed.** A user made twenty clones between BEGIN and COMMIT, and owned many times her limit.

**Cause.** A transaction's copy counted only with the files that it had written.

**Fix.** It counts at least with what it has beyond the published table of its id or name, which covers RESTORE and UNDROP too. A namesake that the transaction has only renamed is not subtracted.

**Test.** `RightsInTransactionsTest.theClonesOfAnOpenTransactionCountAgainstTheLimit`.
