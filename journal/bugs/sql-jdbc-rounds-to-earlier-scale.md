# JDBC rounded a statement's numbers to the scale of its fifth run

**Scripts.** `sql-jdbc-rounds-to-earlier-scale`, and `command-export-crashes-on-decimals` for the first fix, and `sql-jdbc-rounds-described-statement` and `sql-jdbc-rounds-after-metadata` for the second

**Found by.** A tester of the clients and connectors.

**How it showed.** With the driver's defaults, `sum(n * ?)` with 0.125 gave 0 from the sixth run on, if the fifth had had a whole factor. A plain column was rounded likewise after its table was replaced by one with more places. 9b87dbd5 did so too.

**Cause.** Every NUMERIC of a result was described with its scale, which depends on the parameters' values and on the tables. From the fifth run the driver uses a named statement, keeps its description, and rounds to that scale.

**Fix.** A named statement with parameters describes its NUMERICs without a scale, as PostgreSQL does for all that it computes. An error would not do there, since drivers do not prepare again within a transaction.
Any other fails with 0A000 if a scale is greater than it was last described, as PostgreSQL's does when a column's type has changed.

The first fix gave no scale for any named statement. That broke `stowage export` and `import --append`, which ask for the scales by one, as the build's training, four tests and a tester of the fix showed.
The second compared only with the description of a run, and two testers got round it with `getMetaData()` and `prepareThreshold=-1`.

**Test.** `SessionValuesTest`: `aStatementThatHasRunOftenDoesNotRoundToAnEarlierScale`, `aStatementWithoutParametersIsDescribedWithItsScales` and `aStatementThatWasOnlyDescribedDoesNotRoundEither`.

**Cost.** The metadata of a named statement with parameters has no precision and scale, also for a declared column, where PostgreSQL gives them.
Within a transaction, a statement without parameters gets 0A000 also where new rows have raised the scale of something computed, such as `sum(f::numeric)` of a DOUBLE. PostgreSQL would answer.
