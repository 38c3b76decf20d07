# Between commas, 1.250 was a fraction beside decimal commas

**Scripts.** `csv-thousands-read-as-fraction-between-commas`

**Found by.** A model that tested the fixes of the CSV reader.

**How it showed.** `1.250` beside `"1.234,50"` was read as 1.25 if the query left the other column out.

**Cause.** Such files gave no evidence of decimal commas, and the parser presumed a point in them whatever planning had found.

**Fix.** Those values put other columns in doubt, unless they are declared to be text, and the parser keeps that doubt. What COPY wrote still has points.

**Limit.** In a folder with several delimiters, the files with commas are still presumed to have points.

**Test.** `CsvTwoReadingsTest.decimalCommasBetweenCommasPutOtherColumnsInDoubt`.
