# Subpartitions of the release before hid rows once their function had been corrected

**Scripts.** `sql-old-subpartitions-hide-rows`, which needs a build of the release before. It holds now, and has become a test.

**Found by.** A tester of upgrades and backups.

**How it showed.** In an old table `SUBPARTITIONED BY (substring(code FROM '^(DE|DEU).*'))`, `WHERE code = 'DEU-1'` found nothing. DELETE missed the row, and REPLACE SUBPARTITION doubled it.

**Cause.** The file records `DE`, and since [regular expressions capture as in PostgreSQL](sql-regex-captures-differ.md) the filter asks for `DEU`.

**Fix.** `FunctionHistory` lists the functions whose values have changed. A subpartitioning with one of them records whether it was declared at version 5, when all workers compute the new values.
Otherwise no file is skipped or dropped by its recorded value: queries and DELETE read them all, and DROP and REPLACE SUBPARTITION fail with 55000 and say what to do.

The first fix left out two changes, to spare the common `text::date` and `doc ->> 'key'`. They count now, and these still stay trusted. The text of a JSON counts only at an empty path, where it now keeps its spaces.
A date of six digits was read with a year of four, whose last two were its month. So a date that is cast from a text, and at most truncated, counts only while a file records a year that ends in 00 to 12.

**Test.** `FunctionHistoryTest`, and `valuesOfACorrectedFunctionAreNotTrustedUntilTheyAreDeclaredAgain`, `datesOfTextsAreTrustedUnlessOneMayHaveHadSixDigits` and `theUsualExpressionsStayTrusted` in `SubpartitionsAcrossUpgradeTest`.

**Cost.** Such a table is read whole, and refuses those two statements, from the upgrade of the coordinators until it has been rewritten at version 5. Format: `Subpartitioning.needs_version5`.
That also hits a `text::date` with real dates from 2000 to 2012, and any other function of one, such as `to_char`, whose values do not show how it was read.
