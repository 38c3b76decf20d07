# A report did not wait for a later file that replaces its schema

**Found by.** A model that fixed the order of files.

**How it showed.** This was read from the code. A later file built a schema and swapped it in, and an earlier one read yesterday's tables. If the later file created the schema, the reader failed.

**Cause.** Only tables had loads, and a reader kept its place ahead of any change to its schema.

**Fix.** A reader of a table reads its schema in the same way, and waits for the file that replaces that.

**Test.** `OrderOfFilesTest.toEmptyAndRefillATableIsToReplaceIt`
