# JDBC rounded a statement's numbers to the scale of its fifth run

**Scripts.** `sql-jdbc-rounds-to-earlier-scale`, and `command-export-crashes-on-decimals` for the first fix

**Found by.** A tester of the clients and connectors.

**How it showed.** With the driver's defaults, `sum(n * ?)` with 0.125 gave 0 from the sixth run on, if the fifth had had a whole factor. A plain column was rounded likewise after its table was replaced by one with more places. 9b87dbd5 did so too.

**Cause.** Every NUMERIC of a result was described with its scale, which depends on the parameters' values and on the tables. From the fifth run the driver uses a named statement, keeps its description, and rounds to that scale.

**Fix.** A named statement with parameters describes its NUMERICs without a scale, as PostgreSQL does for all that it computes. An error would not do there, since drivers do not prepare again within a transaction.
Any other fails with 0A000 if a scale is greater than in the run that was last described, as PostgreSQL's does when a column's type has changed.

The first fix gave no scale for any named statement. That broke `stowage export` and `import --append`, which ask for the scales by one, as the build's training, four tests and a tester of the fix showed.

**Test.** `SessionValuesTest`: `aStatementThatHasRunOftenDoesNotRoundToAnEarlierScale` and `aStatementWithoutParametersIsDescribedWithItsScales`.

**Cost.** The metadata of a named statement with parameters has no precision and scale, also for a declared column, where PostgreSQL gives them.
