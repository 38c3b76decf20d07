# Sixteen tables with very long names stopped the cluster for good

**Scripts.** `limits-catalog-filled-by-names`

**Found by.** The review before the fixes began.

**How it showed.** CREATE TABLE with a column name of 8 million letters killed a member of 400 MB at the sixteenth table, and at every restart.

**Cause.** Names had no limit, and nothing counted the memory of a table's definition.

**Fix.** A session refuses a new name of more than 1,024 characters with 54000. So does [a table made from a file](access-long-name-from-file.md). Older names count towards [the
catalog's limits](limits-metadata-kills-catalog.md).

**Test.** `HostileClientTest.namesAreLimited`, and `CatalogMemoryLimitTest.oneDefinitionIsLimited`.

**Cost.** None is left: [objects that have longer names already](limits-old-long-names.md) can be called by them.
