# A confirmed INSERT vanished at the COMMIT of a transaction that renamed its table

**Scripts.** `outcome-rename-swallows-insert`

**Found by.** The review before the fixes began.

**How it showed.** One session renamed a table, copied it to the old name and dropped the original. A row that another session inserted in between was
in no table afterwards.

**Cause.** COMMIT forgave new rows in any table of which the transaction had a renamed copy, even if the name now meant another table. And reading the
copy moved the state that COMMIT compares with, so a later DROP was no conflict either.

**Fix.** `CatalogTransaction` forgives such rows only while the name means the same table or nothing, and catching up a renamed copy no longer forgets
them.

**Test.** `TransactionsTest.rowsThatAreAddedAfterARenameAreNotSwallowed`.

**Cost.** A swap by renames fails with 40001 if another session writes to the table meanwhile. The rule holds from cluster version 5, since it changes
how an old command is applied.
