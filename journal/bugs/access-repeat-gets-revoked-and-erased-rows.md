# A repeated query got rows that had been revoked or erased

**Scripts.** `access-repeat-gets-revoked-and-erased-rows`

**Found by.** A model that tested rights.

**How it showed.** For 24 hours, in any session of that user.

**Cause.** The rows were kept under the key alone.

**Fix.** They are kept with the ids of what they were read from, and whose right that took. The catalog withholds them once such a right is gone or such a table has been erased. Rows that were read from files, and those kept before the upgrade, are not checked.

**Cost.** One read of the catalog for each keyed query of tables.

**Test.** `KeptRepliesTest.keptRowsAreWithheldOnceTheyAreRevokedOrErased`
