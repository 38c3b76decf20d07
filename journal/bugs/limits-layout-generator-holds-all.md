# Choosing second layouts held the definitions of all of them, and read their tables in one answer

**Scripts.** None. A review read it from the code.

**Found by.** A review, by reading. Which one is not recorded.

**How it showed.** A coordinator with less memory than the catalog could run out of heap in every round. And once the tables that have layouts came to 64 MB, every
round failed with 54000, so that no layout of any user was built, refreshed or dropped.

**Cause.** `SecondLayoutJobGenerator` kept all summaries, outside any pool, and named all tables in one `ReadTables`.

**Fix.** `LayoutDefinitions` holds an eighth of the heap, and leaves out the tables with the largest definitions. `Catalog.eachTable` reads tables in batches,
and halves one that is too large. `system.layouts` streams its rows, and the advisor uses the same batches.

**Test.** `LayoutDefinitionsTest`, and `HostileClientTest.layoutsAreChosenAndListedWhenTheirTablesDoNotFitOneAnswer`.

**Cost.** The layouts of a table that is left out are not refreshed or dropped by the system. Answers stay right, since a layout may lag.
