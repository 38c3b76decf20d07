# A manifest that was cut off read as empty

**Scripts.** `iceberg-cut-off-manifest-loses-rows`

**Found by.** A model that tested external files.

**How it showed.** A query lacked rows without an error.

**Cause.** Avro takes an early end of a file for its end.

**Fix.** A manifest is held to its recorded length. `ManifestCheck` holds a list to its last block, before a read and before a commit builds on it.
A list that is cut exactly between two blocks is valid Avro. It is refused if it has fewer files than the snapshot's summary, and its last block has just passed 64,000 or 16,000 bytes,
where Avro's libraries end one. The summary alone would refuse a good table for ever after one writer's wrong total.
That missed a cut without totals, or with another size of blocks. So a list must also have the files that its snapshot added, and those of its parent's list but for the ones that it says it removed. An inherited wrong total does not enter that sum.
[What is left](iceberg-cut-list-without-evidence.md) needs a parent that has expired.

**Cost.** The manifest list is read twice, and the parent's too if the totals are missing or too high. A snapshot whose own counts of added or removed files are wrong is refused.

**Test.** `IcebergWriteTest.aManifestOrItsListThatIsCutOffIsAnError` and `aListThatIsCutBetweenTwoBlocksIsAnErrorButAWrongTotalIsNot`.
