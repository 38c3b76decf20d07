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

## Reproduced, and open
| Lead | Why |
|---|---|
| A row of text that equals its header is dropped (`csv-text-row-equal-to-header-dropped`) | The file has the same bytes as two that were joined, which the manual has promised to read, and which are far more common. A folder that COPY wrote keeps the row. |
| A deletion that MinIO holds strikes a later marker (`external-held-deletion-strikes-later-marker`, on a mock) | The marker's name is fixed, and such a store tests nothing once it has accepted a deletion. Any longer wait only moves the limit. [The other options](../object-stores.md#a-late-deletion-on-minio) still fail. Nothing new was built. |

## No wrong result
| Lead | Outcome |
|---|---|
| `empty_data_pages_v1` and `_v2` of apache/parquet-testing give three rows | That is right: their description asks for 1, 2 and 3. |
| `int96_from_spark` and `nation.dict-malformed` are refused | They still are. The errors name a value that is out of range, and a page that ends beyond its chunk. |
| JSON keys `name`, `Name` and `NAME` get 42804 | Only if one file has two of them, so that the third may mean either. The error names all three. |
| A sampled JSON job is planned twice | It is, if it reads a column that is no text. That costs only time, and was left. |
| A REST catalog's 405, 406, 419 and 422, and a cut answer to HEAD | Earlier fixes cover them: `CatalogConnection.hasRefused` and `CutAnswersTest`. |

## Not tried
- A struct's float that Iceberg has widened reads as 0.1, where its value as a double is 0.10000000149011612.
- `import` and `export` give a syntax error for an Iceberg name.
- A gateway's 404 may be taken for a dropped table. By the code, a job whose answer was lost would then end in doubt.
