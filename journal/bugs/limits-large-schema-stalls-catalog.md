# Renaming or dropping a large schema in a transaction stalled the catalog

**Scripts.** `limits-large-schema-stalls-catalog`

**Found by.** The review before the fixes began.

**How it showed.** With 9,000 tables, ALTER SCHEMA RENAME between BEGIN and COMMIT took 75 s of every member's time.

**Cause.** For each table, finding its views copied all the transaction's names and read every definition in the cluster.

**Fix.** `ObjectDefinitionStore` keeps an index from a relation to its views. The members of a schema are found by range, and a workspace counts its
drafts' origins, which were two more scans for each object.

**Test.** `CatalogMemoryLimitTest.aTransactionRenamesAndDropsASchemaInLinearTime`, which counts allocated bytes and not time.
