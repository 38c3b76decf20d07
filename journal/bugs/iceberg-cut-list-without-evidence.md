# A manifest list that is cut between two blocks goes unnoticed if nothing counts its files

**Scripts.** `iceberg-cut-list-without-evidence`, which is expected to fail.

**Found by.** The fix for [cut manifests](iceberg-cut-off-manifest-loses-rows.md).

**How it shows.** A query lacks rows. The snapshot's parent has expired, and either its summary has no totals or the list's blocks have an unusual size.

**Why no fix is possible** without totals. Iceberg records neither the length nor a checksum of a list, and Avro has no mark at its end. The cut file, with the same metadata, is byte for byte a valid table with fewer files.
The lost manifests are still in the folder, but so are those of every commit that failed.

With totals and unusual blocks, it is byte for byte a valid table that has inherited a wrong total. To refuse both would make that table unreadable for good, while other engines read it.
`IcebergWriteTest.aListThatIsCutBetweenTwoBlocksIsAnErrorButAWrongTotalIsNot` guards against that.
