# A date without its first zero became a day number

**Found by.** A model that tested files and feeds.

**How it showed.** Under `date_order => 'dmy'`, `40326` was read as 2010-05-28.

**Cause.** Five digits were always a spreadsheet's day.

**Fix.** They are refused if the given order reads them as a date once the zero is restored.

**Test.** `CsvWeakEvidenceTest.aDateThatMayHaveLostItsZeroIsNoDayNumber`
