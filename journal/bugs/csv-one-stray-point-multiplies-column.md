# One stray point multiplied a column by a thousand

**Found by.** A model that tested files and feeds.

**How it showed.** Among weights such as `2,375`, one `1.5` made the others thousands.

**Cause.** A value that showed the decimal mark was also taken to show that the other mark stands between thousands.

**Fix.** Only a value such as `1,234.5` or `1,234,567` shows that. Otherwise the convention is presumed, so `2,375` keeps its column TEXT, or is an error under a declared type or after the sample. Counting the values on each side would have been another guess.

**Test.** `CsvWeakEvidenceTest.aStrayMarkDoesNotMultiplyItsColumn`

**Cost.** A true column of `1,234` and `12.5` needs `decimal`.
