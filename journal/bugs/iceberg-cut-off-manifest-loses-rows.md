# A manifest that was cut off read as empty

**Scripts.** `iceberg-cut-off-manifest-loses-rows`

**Found by.** A model that tested external files.

**How it showed.** A query lacked rows without an error.

**Cause.** Avro takes an early end of a file for its end.

**Fix.** A manifest is held to its recorded length. `ManifestCheck` holds a list to its last block, before a read and before a commit builds on it. A list of several
blocks that is cut exactly between two is not noticed.

**Cost.** The manifest list is read twice.

**Test.** `IcebergWriteTest.aManifestOrItsListThatIsCutOffIsAnError`.
