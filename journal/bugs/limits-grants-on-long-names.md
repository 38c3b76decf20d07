# Grants on tables with long names stopped the catalog for good

**Scripts.** None. It was found by the review of the limits.

**Found by.** [A review of the fixes to limits](limits-review.md).

**How it showed.** A user granted everything on 175 tables, whose names had 1,000 characters, to 100 users. That is within all limits. The next query of
`system.grants` killed the member of 400 MB, and it ran out of heap again when it was restarted.

**Cause.** A grant counts 100 bytes, since it shares its table's name. But the list of all grants was one message, and so was the head of a snapshot. Both
repeated the name for each grant, which came to over 250 MB.

**Fix.** Grants are listed in pages. A snapshot has one part for each object's grants, with the name once, so the grants also share it when they are loaded.

**Test.** `CatalogMemoryLimitTest.grantsOnLongNamesNeitherSwellASnapshotNorOutgrowAMessage`.

**Cost.** Listing grants takes two more calls to the catalog. Cluster version 5 adds the query `ListGrantsAfter`, and the part `grants` to a snapshot.
