# `import --append` rounded Parquet's fractions

**Scripts.** `files-append-rounds-parquet-values`

**Found by.** A model that tested external files.

**How it showed.** 1.5 became 2 in an INTEGER.

**Cause.** The reader used an ordinary cast.

**Fix.** `unrounded` holds for integers too, and `--append` sets it for them.

**Test.** `ImportAndExportValuesTest.aFractionIsNotRoundedForAnInteger`.
