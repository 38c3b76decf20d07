# A report did not wait for a reload through a table made LIKE its input

**Found by.** A model that tested nights.

**How it showed.** The later file made `new (LIKE t)`, filled it and swapped the names. The report had yesterday's rows, and the notice said that the table was made from those.

**Cause.** `RowLineage` took a use of the columns for a use of the rows.

**Fix.** For a reader of rows it follows only rows. WITH NO DATA, LIMIT 0 and WHERE false use none.

**Test.** `OrderOfFilesTest.toEmptyAndRefillATableIsToReplaceIt`
