# A lost transaction's queries of the catalogs left out its own tables

**Scripts.** `outcome-lost-transaction-answers`

**Found by.** The review before the fixes began.

**How it showed.** After its coordinator was paused, `to_regclass` gave NULL for a table that the transaction had made.

**Cause.** Listings fell back on the published objects when the workspace was gone.

**Fix.** `CatalogState` fails every query in the scope of a lost transaction.

**Test.** `TransactionsTest.aLostTransactionIsNotAnsweredFromWhatIsPublished`.
