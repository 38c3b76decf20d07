# CSV values in doubt were changed, and empty reports were refused as copies

**Found by.** A model that read the same files with 04b6a0b5 and with [the reader that keeps text](../csv-one-reading-or-text.md). No release had these bugs, unless the table says so.

| How it showed | Fix | Test |
|---|---|---|
| Beyond the sample, `9/24/55` became 2055 and `10.13.16` a date. Within it, either keeps its column TEXT. | The parser asks `CsvDateTally` too, and the value is an error. | `CsvLaterValuesTest.aLaterDateThatIsInDoubtIsAnError` |
| The texts `7`, `NA` and `8` came back from a folder that COPY wrote as 7, NULL and 8. | Such a folder has no markers, unless a type is declared. | `aTextThatCopyWroteIsNoMarker` |
| The row `(NULL, ' ')` was passed over as a line of only delimiters. | Spaces are data there too. | `CsvRowsOfRightShapeTest.aLineOfSpacesBetweenDelimitersIsARow` |
| The first row `Leeds,NA,NA` above numbers became the header. At 04b6a0b5 so did `Leeds,NA`. | A marker above values puts a line in doubt, unless another cell shows a header. | `aFirstLineWithMarkersAboveNumbersMayBeARow` |
| The first row `ann,1,2,3,4,5,6` became the header without a notice. | It gets the notice, and is an error in a folder that COPY wrote. | `aFirstLineThatCountsIsNoHeaderWithoutAWord` |
| Equal files without rows were refused as second downloads if they were Parquet, compressed, called `a.log.1`, or had a second line. Two downloads of one row without a header were both read. | `DuplicateFileCheck` asks the readers whether two small files that agree have rows, and no longer counts lines. | `ReadParquetTest.equalFilesAreSecondDownloadsOnlyIfTheyHaveRows` |
| `a (2024).csv` was taken for a download of `a (2025).csv`. | The number of a download has at most three digits. | The same |

**What stays.** The listing does not know the options of the call. So two equal reports with a title, a header and no rows may still be refused, if only `skip` makes them readable.
