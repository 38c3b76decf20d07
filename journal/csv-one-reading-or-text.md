# A CSV column has one reading, or stays text

## The problem
At 04b6a0b5 each doubt about a CSV file was an error. That refused 147 of 425 public files with different headers, where DuckDB refused 22, and it still gave wrong answers:

- Decimals were DOUBLEs, so 1298.10 and 1830.55 added up to 3128.6499999999996.
- The error for `NA` among weights advised `null => 'NA'`, which also erased Namibia's code.
- The search for totals added up every number. It refused 3 of 500 clean files of small counts, and still missed `Toplam,12`.

## The decision
A line of the right shape is a row. A column gets a type only if each of its values has exactly one reading in it. Any other stays TEXT, and a notice says why.
A declared type is never given up, so whoever wants an error for an odd value declares it. The four classes that searched for totals are in 04b6a0b5.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A decimal | NUMERIC; DOUBLE if the column has an exponent or NaN | Always NUMERIC. A 1e-300 would then not fit the 38 digits of an export to Parquet. |
| `NA` | NULL among numbers and dates | Narrowing `null` to such columns. A file written with `NULL '\N'` needs it for texts too, so the option stays, and no error advises it. |
| `9/24/26` | The one order that all values allow | Leaving out the year as the first part. `15/03/26` is then a date, but a file with `26/03/15` is misread. |
| `9/24/55` | TEXT, since it may be a birth | 2055, as in PostgreSQL. A declared type or `date_order` still gives that. |
| `1.1` and `1.10` | TEXT, if some n has both n.1 and n.10, and no value is like 1.05 | TEXT for any number in two spellings. Prices typed as 2.5 and 2.50 would change their type from night to night. |
| 46085 | A number with a notice; refused under a date's name | Refusing all. Postcodes and salaries have the same range, so nothing in the file tells them apart. |
| A first row of text | The header, with a notice; refused if it has a mail address above others | Refusing all. `Ann,Leeds` and `name,city` differ only in their meaning, and every clean file of text would need an option. |
| A line of only delimiters | A row if COPY may have written the file, and else passed over, with a notice for both | An error, which refused spreadsheets. Passing over all, which lost rows of our own files. |
| Odd values with `max_bad_lines` | The column keeps its type | TEXT. No line would then be bad, and programs that set `heavy` aside would break. |
| Bytes that are not UTF-8 | Refused, with the byte | Falling back to windows-1252. It accepts nearly any bytes, and so silently garbles other encodings. |

## Rows of only NULLs in our own files
COPY writes the row `(NULL, NULL)` as `,`, and a spreadsheet writes an empty row with the same bytes. The names of a folder's files show that COPY wrote them, but the user names a single file.
These ways to mark such a file were weighed against the readers' rules. None was built.

| Mark | Why it is not sound |
|---|---|
| `"",` for the row | COPY FROM and other programs read an empty text, or fail in a column of numbers. |
| CR LF at the end of that row alone | PostgreSQL refuses a file with mixed line ends. |
| Needless quotes around one name of the header | The header is written before the rows are known, so every file would differ from PostgreSQL's, or the job would run twice. One more pair of quotes also means already that a line is a row, so the header of a file that is joined to an unmarked one would become data. |
| An extended attribute, or metadata in S3 | A copy loses it, and the same bytes would then give other rows. |

None could help `COPY TO STDOUT` or `sql --csv`, which must print what psql prints.

So the reader asks the opposite question: whether the file shows that it is not ours, as by CR LF or a byte order mark. Spreadsheets on Linux show neither, and their empty rows become rows of NULLs.
That was first thought worse than the limit. But a row too many can be seen and deleted, and a lost one cannot. Keeping only the lines between rows was not enough, since ORDER BY puts NULLs last.

## What was measured
The CSV and TSV files of up to 8 MB in fivethirtyeight/data, plotly/datasets and vega/vega-datasets were read with `read_csv` and no option.

| | Files | Refused | Of those, not UTF-8 |
|---|---|---|---|
| One for each different header | 440 | 36 | 18 |
| All | 1,700 | 278 | 260 |

Each loaded file was compared with what Python's `csv` module reads: texts to the byte, numbers exactly, and the parts of dates in one order for each column, except where they have a zone.
The only differences were markers that became NULL, and titles, empty rows and repeated headers that were passed over.

Taking six or more rising numbers for names, as in `team,0,1,2,3,4,5`, by itself lowered the first count from 41 to 36.

`CsvRandomSpellingsTest` checks the invariant: no table is refused, and each column gives what was meant, or what was written with a notice.

## Wrong guesses
- The count of all files was expected to fall with that of different headers. But 241 of the refused files are one series, which has bytes that are not UTF-8.
- Tests that expected the word NUMERIC failed, since the type is shown as DECIMAL.
