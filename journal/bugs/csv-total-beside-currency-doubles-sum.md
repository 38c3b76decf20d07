# A total beside its currency was loaded as a row

**Found by.** A model that tested files and feeds.

**How it showed.** The last row `,Total,400.00,EUR` doubled the sum, with no notice.

**Cause.** The label had to be the first filled cell, with only numbers after it.

**Fix.** A cell that is exactly a label counts wherever it stands, if the row has a number. Longer labels, which may be names, keep the narrow rule.

**Test.** `CsvWeakEvidenceTest.aTotalIsRefusedWhateverStandsBesideIt`

**Cost.** A file whose last row has the category or the name `Total` needs `skip_footer => 0`.
