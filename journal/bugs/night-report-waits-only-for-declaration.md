# A report waited for a later IF NOT EXISTS, and not for the load after it

**Found by.** The random nights of `OrderOfFilesTest`.

**How it showed.** `report.sql`, `schema.sql` and `staging.sql` were named in that order. The report would have had yesterday's rows.

**Cause.** The declaration counted as the table's load, and a replacement in another file as the start of a second.

**Fix.** A load goes on until some file has given the table new rows.

**Test.** `OrderOfFilesTest.toEmptyAndRefillATableIsToReplaceIt`
