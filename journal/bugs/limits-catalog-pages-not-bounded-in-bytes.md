# Large metadata of one user stopped repair and system.tables for everybody

**Scripts.** `limits-catalog-pages-not-bounded-in-bytes`

**Found by.** The review before the fixes began.

**How it showed.** Lists of repairs and of tables grew beyond the 64 MB of one message, and were asked for again and again.

**Cause.** Their pages ended at a number of items, whatever their size.

**Fix.** `MetadataSize.firstPage` ends the lists of tables, repairs and like layouts at 8 MB, and one definition may take 16 MB. Readers already went
on until a page was empty, so these messages did not change.

**Test.** `CatalogMemoryLimitTest.listsEndAtANumberOfBytes` and `secondLayoutsAreListedInPages`.

**Cost.** The list of all second layouts had no pages at all, and gets them from the query `ListSecondLayoutsAfter`, which is new in cluster version 5.
