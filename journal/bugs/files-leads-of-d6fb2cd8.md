# Leads about files

They came from the review before the fixes began, and from models that tested the fixes.

## Reproduced and fixed
| Lead | What was done | Test |
|---|---|---|
| `*/run[1]/*.csv` read `run1`, although `run[1]` existed | `FileGlob` takes a name literally once the listing shows it in that place. The folder is then listed again. | `FileNamesAndValuesTest.norIsANameWithBracketsBelowAWildcard` |
| The folder `d=9.50` made its column TEXT, and so greater than 10.25 | Fractions that all have the same places are NUMERIC, which keeps their text. 1.9 beside 1.10 stays TEXT. | `FileNamesAndValuesTest.foldersWithFixedPlacesAreNumbers` |
| A rounded total without a known word was a row | A last one is refused if it has three digits, and the first gap of a column or three terms. That also refuses a clean file which ends so by chance. | `CsvTwoReadingsTest.soIsARoundedTotalWithAnyLabel` |
| Lines that end with CR got wrong numbers | Blank lines, and those within quotes, were not counted. | `CsvRowCountingTest.linesThatEndWithCarriageReturnsAreCountedAlike` |
| A manifest list that is cut between two blocks | [It is held to the snapshot's totals](iceberg-cut-off-manifest-loses-rows.md). | |
| REPLACE TABLE keeps a table's UUID | [The columns are compared](iceberg-replaced-table-gets-old-columns.md). | |
| A row of text that equals its header was dropped | [COPY sets it apart by quotes](csv-text-row-equal-to-header-dropped.md). | |
| A folder with `a.csv` and `a.csv~` or `a.csv.tmp` gave its rows twice | It is refused, since the second may be a copy or data of its own. So is any word after a data file's name, as in `a.csv.old`; a number there is taken for a rotated log. | `CsvTwoReadingsTest.aBackupBesideItsFileDoesNotDoubleTheRows` |
| A gateway's 404 was taken for a dropped table | [Its body must be a catalog's](iceberg-gateway-404-taken-for-drop.md). | |
| An OAuth2 token expires during a commit | [Another is asked for](iceberg-expired-token-fails-commit.md). | |
| A struct's float that Iceberg had widened read as 0.1 | Workers are told which nested fields are doubles, and it reads as 0.10000000149011612. | `IcebergEvolutionTest.aRenamedFieldOfAStructIsFoundInFilesWithoutIds` |
| `import` and `export` gave a syntax error for an Iceberg name | They give 0A000, and name the SQL that does it. | `ExportTableCommandTest.theErrorForAnIcebergTableSaysWhatToDo` |

## Reproduced, and open
[A deletion that MinIO holds strikes a later marker](external-held-deletion-strikes-later-marker.md).

## No wrong result
| Lead | Outcome |
|---|---|
| `empty_data_pages_v1` and `_v2` of apache/parquet-testing give three rows | That is right: their description asks for 1, 2 and 3. |
| `int96_from_spark` and `nation.dict-malformed` are refused | They still are. The errors name a value that is out of range, and a page that ends beyond its chunk. |
| JSON keys `name`, `Name` and `NAME` get 42804 | Only if one file has two of them, so that the third may mean either. The error names all three. |
| `import --append` needs SELECT on its table | By the code, it learns the columns from a query, so an error comes before any row is sent. The manual now says so. |
| A sampled JSON job is planned twice | It is, if it reads a column that is no text. That costs only time, and was left. |
| A REST catalog's 405, 406, 419 and 422, and a cut answer to HEAD | Earlier fixes cover them: `CatalogConnection.hasRefused` and `CutAnswersTest`. |
| A folder's name gave a TIMESTAMPTZ in the session's zone, and a file's value in UTC | [An earlier fix](external-parquet-times-ignore-session-zone.md) covers it. |
