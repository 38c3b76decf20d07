# Totals above or among the rows, and a repeated header, were rows

**Scripts.** `csv-headers-and-totals-misread-as-rows`

**Found by.** A model that tested external files.

**How it showed.** Sums were doubled.

**Cause.** Only labelled rows among the first 100 were tested, and headers of single letters were kept.

**Fix.** `CsvTotalsCheck` tests every row, and any repeated header is passed over. The script also wanted a headerless file of text kept whole. Nothing tells that from a
clean file with a header, so it is read as one.

**Test.** `CsvTwoReadingsTest`, and `CsvIntakeTest.filesThatWereJoinedLoseTheirOtherHeaders`.
