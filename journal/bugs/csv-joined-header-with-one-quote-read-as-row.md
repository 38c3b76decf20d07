# A repeated header with one more quote was read as a row

**Found by.** A model that tested clients and connectors.

**How it showed.** In two joined files with the headers `depot name,kg` and `"depot name",kg`, the second became a row, and `kg` became TEXT. d6fb2cd8 passed over it.

**Cause.** [An earlier fix](csv-text-row-equal-to-header-dropped.md) made one more quoted value COPY's mark of a row, wherever it stood.

**Fix.** Above numbers or dates such a line is refused, with its number and the options that settle it. Passing over it would drop a row that COPY wrote from a TEXT column of digits, which has the same bytes.

**Test.** `CsvTwoReadingsTest.aHeaderWithOneMoreQuoteAboveNumbersIsNoRow`, which failed before the fix.

**Cost.** Such joined files loaded at d6fb2cd8, and now need their repeated header deleted.
