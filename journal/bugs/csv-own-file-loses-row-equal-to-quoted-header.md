# A row that equalled a header of only quoted names was dropped

**Found by.** A model that tested clients and connectors.

**How it showed.** COPY wrote a row with the texts of its header, `"name, first","city, land"`, and `read_csv` left it out.

**Cause.** COPY sets such a row apart by one more pair of quotes, and had no value left to quote.

**Fix.** Where all names need quotes and none stands above numbers or dates, a line that equals the header is a row. A first fix refused it, since two joined files have the same bytes.
But what COPY writes must read back, and a row too many can be seen and deleted. Above numbers it is still a repeated header.

**Test.** `CsvTwoReadingsTest.aRowThatCopyCannotSetApartFromItsHeaderIsNotDropped`.
