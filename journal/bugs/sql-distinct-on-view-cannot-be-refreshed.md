# A materialized DISTINCT ON could not be refreshed into its layout

**Found by.** A model that tested clients and transactions.

**How it showed.** Every REFRESH failed with 42P16.

**Cause.** Only a statement's own query was searched for DISTINCT ON, so a stored one's ORDER BY was taken for the table's order.

**Fix.** The stored query is searched too.

**Test.** `StoredQueriesTest.aDistinctOnIsRefreshedIntoItsDeclaredLayout`
