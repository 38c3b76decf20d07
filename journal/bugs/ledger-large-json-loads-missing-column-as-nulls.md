# A large JSON file gave NULLs for a column that it lacks

**Found by.** A model that tested clients and connectors.

**How it showed.** Beyond 16 MB, COPY loaded a column that no line had, where a smaller delivery was refused.

**Cause.** Planning assumed that the key might come after its sample, and nothing checked that.

**Fix.** [The reader checks each file](external-foreign-json-file-loads-as-nulls.md).

**Test.** `CopyFromUrlTest.aLargeJsonFileThatLacksAKeyIsRefusedToo`
