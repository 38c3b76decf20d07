# A last row of the brand Total was refused

**Found by.** A model that tested the fixes to files, before any release had them.

**How it showed.** A file of fuel receipts was refused on the days when its last row had the brand `Total`, as a third of its rows did.

**Cause.** [A label counted in any cell](csv-total-beside-currency-doubles-sum.md).

**Fix.** In a later column of a full row it is a value if a row shortly before has it there too.

**Test.** `CsvWeakEvidenceTest.aValueThatRowsAboveHaveIsNoLabel`

**Cost.** A brand that is rare is still taken for a label, and needs `skip_footer => 0`.
