# A bound function read its table's namesake after a rename

**Found by.** A model that tested clients and transactions.

**How it showed.** A view that called such a function mixed the renamed table with the one that had taken its name.

**Cause.** The body had its tables' ids, but followed one only while it kept its name.

**Fix.** It follows the id for as long as that table exists.

**Test.** `StoredQueriesTest.aBoundBodyFollowsItsTableThroughARenameAndAStringDoesNot`
