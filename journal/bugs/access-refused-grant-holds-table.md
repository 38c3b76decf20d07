# A GRANT that was refused held on to another user's table

**Scripts.** `access-refused-grant-holds-table`

**Found by.** The review before the fixes began.

**How it showed.** After BEGIN and a refused GRANT, the table's files outlived its DROP, counted against its owner's limit, and kept the owner from being dropped.

**Cause.** `NamespaceEditor.onKeys` made the transaction's copies before the right was checked.

**Fix.** The command is checked on the present keys first, from cluster version 5 on.

**Test.** `RightsInTransactionsTest.aRefusedStatementHoldsOnToNoTable`.
