# Listing many folders with unlike names never ended

**Scripts.** `external-s3-listing-never-ends`

**Found by.** A model that tested external files.

**How it showed.** 300 folders with Chinese names were listed until the timeout.

**Cause.** `S3Listing.startsOf` cut the names down to their one common start, which was then divided in the same way again.

**Fix.** Such a start is listed page by page.

**Test.** `RemoteStoreTest.manyFoldersWhoseNamesShareNoStartAreListed`.
