# `import --append` cut the digits of Parquet's floats

**Scripts.** `external-append-changes-floats`

**Found by.** A model that tested the fixes of external files.

**How it showed.** The float 1234567 became 1234570 in a NUMERIC. 123456.25 was rounded into an INTEGER, and 1.5 into an INTEGER[].

**Cause.** The reader used SQL's cast, which keeps 6 digits of a REAL and 15 of a DOUBLE, also to look for fractions. It did not look into arrays.

**Fix.** `StoredValueConverter` takes a float to NUMERIC through the shortest text that reads back as that float, as a CSV file would. Its exact value would have made 0.100000001490116 of 0.1.
`unrounded` holds for arrays of integers too, and `--append` sets it for them.

**Cost.** Each such float is formatted and parsed, which was not measured. A DOUBLE of 2.0000000000000004 is now refused for an integer.

**Test.** `DeclaredFileTypesTest` and `ImportAndExportValuesTest.norIsOneInAnArray`.
