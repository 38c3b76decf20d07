# An empty page hid a Delta Lake table's log

**Scripts.** `external-empty-page-hides-delta-log`

**Found by.** A model that tested external files.

**How it showed.** A part of the table was read with its deleted rows.

**Cause.** `S3Listing.hasAny` ignored the continuation token.

**Fix.** It follows the pages until a key comes.

**Test.** `RemoteStoreTest.anEmptyPageDoesNotHideATablesLog`.
