# Padded CSV text keeps its spaces

**Outcome.** It is the rule, and no bug: [spaces are data](../csv-one-reading-or-text.md). `CsvRowsOfRightShapeTest.spacesAreData` tests that.

**Found by.** The review before the fixes began.

**How it shows.** `Leeds ` and `Leeds` are two cities, unless `trim => true` is given.

**Why it is not fixed.** Nothing tells this file from a clean one. A COPY with HEADER of the texts `'Leeds '`, `'Leeds'` and `' York'` was run, and wrote the script's file byte for byte.
That must read back as the same rows, so the reader can neither trim it nor refuse it.

| Option | Outcome |
|---|---|
| Trim what has no quotes | Tried with `trim => true` on COPY's file: two of its three values changed. |
| Refuse a column that has one text both with and without spaces | It refuses COPY's file too. |
| Have COPY quote such texts, and then do either | Reasoned: the files of earlier releases and of PostgreSQL have no such quotes, and the manual has promised that their text keeps its spaces. |

So the text is kept, and `import` and EXPLAIN name the column, a value and `trim`.

**What was fixed.** The attempt showed the opposite mistake. If the first row of a file without a header was `1, York`, all texts lost their spaces, also in what COPY had written.
Such a file is now trimmed only if all its first rows are spaced so, and a folder of COPY's never is.

**Test.** `FileNamesAndValuesTest.paddedTextThatCopyWroteReadsBack`.
