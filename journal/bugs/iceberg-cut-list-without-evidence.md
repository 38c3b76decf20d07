# A manifest list that is cut between two blocks goes unnoticed if nothing counts its files

**Scripts.** None. It is [a stated limit](../../docs/iceberg.md#limits), since the input holds no evidence.

**Found by.** The fix for [cut manifests](iceberg-cut-off-manifest-loses-rows.md).

**How it shows.** A query lacks rows. The snapshot's parent has expired, and either its summary has no totals or the list's blocks have an unusual size.

**Why no fix is possible** without totals. Iceberg records neither the length nor a checksum of a list, and Avro has no mark at its end. The cut file, with the same metadata, is byte for byte a valid table with fewer files.
The lost manifests are still in the folder, but so are those of every commit that failed.

With totals and unusual blocks, it is byte for byte a valid table that has inherited a wrong total. To refuse both would make that table unreadable for good, while other engines read it.
`IcebergWriteTest.aListThatIsCutBetweenTwoBlocksIsAnErrorButAWrongTotalIsNot` guards against that. It also tests each cut that is detected, and that this one reads as the shorter table.

**Every place where evidence could be.** Take a table A whose list has the blocks 1 and 2, and a table B whose writer listed only block 1, and let both parents expire.

| Place | In A after the cut, and in B |
|---|---|
| The list's header | The same: it is written before the first block, and has no count of them. |
| The list's end | The same: each block ends with the header's marker, and the last is like any other. |
| The snapshot in the table's metadata | The same: it has the list's URL, and no length. Its totals are optional. |
| The manifests that are left | The same: none names another. |
| The lost manifest | B may have it too, as an orphan that expiry has not yet deleted. |
| An earlier metadata file | It may name the parent, but the parent's list has been deleted with it. |

A reader gets the same bytes from both, and B's rows are the right answer for B.
