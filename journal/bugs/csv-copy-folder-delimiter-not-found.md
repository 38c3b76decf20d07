# A folder that COPY wrote with semicolons was one column

**Scripts.** `csv-copy-folder-delimiter-not-found`

**Found by.** A model that tested external files.

**How it showed.** `read_csv` and `import` gave one column of text.

**Cause.** A comma was assumed for COPY's parts.

**Fix.** COPY puts the delimiter into its parts' names. An unmarked part that has one column with commas, and a table with another delimiter, is refused. Detecting the
delimiter was tried first, but would split a part whose only row is `1|2`.

**Test.** `CsvTwoReadingsTest.theDelimiterOfWhatCopyWroteIsFound`.
