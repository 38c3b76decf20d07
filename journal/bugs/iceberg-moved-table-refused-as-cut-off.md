# A moved Iceberg table was refused as cut off

**Scripts.** `iceberg-moved-table-refused-as-cut-off`

**Found by.** A model that tested connectors.

**How it showed.** After `rewrite_table_path` to a shorter path, every read failed.

**Cause.** The new check for cut manifests trusted the length in the list, which that procedure leaves as it was.

**Fix.** A manifest that is shorter than that must end with a whole block, and have all the entries that the list counts.

**Test.** `IcebergWriteTest.aWholeManifestMayBeShorterThanItsListSays`.
