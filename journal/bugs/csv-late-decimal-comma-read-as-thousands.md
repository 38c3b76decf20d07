# `1,250` below the sample was read as 1250

**Scripts.** `csv-late-decimal-comma-read-as-thousands`

**Found by.** A model that tested external files.

**How it showed.** `max(kg)` was a thousand times too large, in queries and after `import`.

**Cause.** A sample without any mark gave `DECIMAL_POINT`, which the parser took for a decision.

**Fix.** Such a sample gives `PRESUMED_POINT` or `UNDECIDED`, under which `1,250` is an error. What the sample shows holds only for files with the sample's delimiter.

**Test.** `CsvRandomConventionsTest`, and `CsvTwoReadingsTest.aLateValueMeetsTheTestOfTheSample`.

The script stays too, since it has cases that those tests lack.
