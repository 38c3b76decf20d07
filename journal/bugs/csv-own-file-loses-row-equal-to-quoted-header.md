# A row that equalled a header of only quoted names was dropped

**Found by.** A model that tested clients and connectors.

**How it showed.** COPY wrote a row with the texts of its header, `"name, first","city, land"`, and `read_csv` left it out.

**Cause.** COPY sets such a row apart by one more pair of quotes, and had no value left to quote.

**Fix.** Where all names need quotes and none stands above numbers or dates, a line that equals the header is refused. The error names the options that keep it as a row. Above numbers it is still a repeated header.

**Test.** `CsvTwoReadingsTest.aRowThatCopyCannotSetApartFromItsHeaderIsNotDropped`, which failed before the fix. The tester's script asks that both rows are read with `header => true`, and so still fails: the file has the same bytes as two joined ones, so it gets the error.
