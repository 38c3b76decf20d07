# Rows that equalled a header of single letters were dropped

**Scripts.** `csv-row-equal-to-short-header-dropped`

**Found by.** A model that tested the fixes of the CSV reader.

**How it showed.** Under the header `A,B`, every row `A,B` vanished.

**Cause.** Any line that equalled a header of words was taken to repeat it.

**Fix.** Such a line is a row if each name is also a value in other rows of the file's head. If not, and a name has one letter and nothing stands above numbers or dates, it is an error. Longer names are still passed over, as the manual promises for joined files.

**Test.** `CsvTwoReadingsTest.aRowThatEqualsTheHeaderIsNotLost`.
