# A COMMIT brought back a second layout that had lost its files

**Scripts.** `store-commit-brings-back-lost-layout`

**Found by.** A model that tested copies and repair.

**How it showed.** Two disks were lost beside a transaction that had altered the table. After its COMMIT, REFRESH LAYOUT built nothing.

**Cause.** Lost layouts were emptied only in published tables.

**Fix.** They are emptied in transactions' copies and temporary tables too. Checking at COMMIT would have left those two wrong.

**Test.** `HousekeepingFaultsTest.aCommitDoesNotBringBackALayoutThatWasLost`
