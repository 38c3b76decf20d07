# Reading CSV as people save it

The refusals of doubtful columns and of totals by their sums [were later given up](csv-one-reading-or-text.md).

## The problem
`read_csv` and `import` applied COPY's rules to files that PostgreSQL never wrote, and whatever did not fit became TEXT or NULL. Two inch marks made four rows two.
`kg` in one file and `Kg` in another gave a sum of 10 for 30. Of 70 ways to save one file, 15 were misread and 9 were refused without their cause.
`import` also had a second reader of its own, with its own listing and inference, so each fix was needed twice.

## Who finds a file's layout
| Option | Outcome |
|---|---|
| The coordinator, which sends it with each file | With declared columns it opens only 32 files, so the others would be read on a guess. |
| A library's sniffer (uniVocity, DuckDB) | Not tried. They always guess, and we need to know when a file is in doubt. |
| **A pure function of the file's first 64 kB and the options** | Each range fetched the header anyway. Files of a folder may differ, and nothing is sent. |

Every later rule looks at one line or at the file's end, so it holds wherever a range begins. A range that cannot decide fails as a wrong cut does, and the file is read whole.

## Who reports a bad value
The first plan kept an example of each odd value during inference, to fail at planning. That would have been a second set of messages beside those for values after the sample.
Now inference only counts. A column that is nearly all numbers gets their type, and the reader fails on the `n/a`, whether it is in line 2 or line 2,000,000. Queries of other columns still run.

## What is refused, and what is guessed
| Input | Choice | Why |
|---|---|---|
| `1,234`, `04/03/2026` | The column decides, over all files | Deciding for each file would refuse 12 of a month's 31 daily files. A later value that contradicts the column is an error, since earlier ones may have been misread. |
| `"12,5"` between commas | Needs `decimal` | A list of two ids looks the same. |
| `,,,` | Kept on COPY's signs, and otherwise an error | Skipping all loses a row of NULLs that our own COPY wrote. Skipping them at a file's end, or with Windows line ends, was built first, and lost those of Python's `csv` module. Keeping all miscounts every sheet with empty rows. |
| ` Leeds ` | Kept, and `import` says so | COPY and Python write such text without quotes, and RFC 4180 counts the spaces. Refusing it would refuse their files. |
| A header `Kg` | Stays `"Kg"`; the error for `kg` names it | Folding would break every query that quotes it today. |
| `12 kg` | An error | Dropping units would add pounds to kilograms. |
| 46085 for a date | An error if its column is named like a date, and converted once it is given a type | Postcodes and ids have the same range, so the numbers alone show nothing. |
| `land,2019,2020` | Needs `header` | `Leeds,12,15` looks the same. |

A wrong guess on the way: digits with a leading zero were tested first, as codes, which made `04.03.2026` TEXT. A tie between delimiters was also won by counting `f` as a value.

## One reader for `import`
The client used to read a file twice, once to infer and once to send its bytes, which the workers parsed again. It now infers from the same 16 MB as the cluster, parses
ranges on four threads and sends blocks. If a later row defies the sample, it cancels the COPY and starts again with all rows seen, so the types are still those that suit every row.

## Bad lines
A scan has one output, and a second one for bad lines would have to pass through tasks, retries and publication. Instead the same function gives either the good lines or the bad ones, and a transaction
holds both loads. That reads the file twice, but only for those who ask. Both readings parse every column, or the lines would depend on the query. A bad value has its row removed and its batch parsed again, so clean lines pay nothing.

## Cost
Processor seconds of the client and all nodes, for clean files of eight columns. Three workers ran on a machine under a load of about 30, and cbe1aa43 and the new build took turns.
The figures are medians of five or seven runs, with the range.

| | Rows | Before | After |
|---|---|---|---|
| `import` | 1,000 | 2.23 (2.06 to 2.46) | 2.27 (2.00 to 2.48) |
| `import` | 100,000 | 3.29 (2.89 to 3.38) | 3.37 (3.23 to 3.65) |
| `import` | 3 million | 11.7 (10.5 to 12.8) | 10.2 (9.0 to 10.5); 2.7 s on the clock, from 5.1 |
| `read_csv` | 1,000 | 0.25 (0.20 to 0.82) | 0.28 (0.16 to 0.90) |
| `read_csv` | 100,000 | 0.39 (0.30 to 0.53) | 0.46 (0.41 to 0.60) |
| `read_csv` | 3 million | 2.77 (2.43 to 2.80) | 2.62 (2.33 to 2.75) |

The first version was 8 to 13% slower on the smaller imports and 9% on the large `read_csv`. Two changes mended that, and were measured together:
the check of a guessed type now glances at a few bytes where the parser will check the rest, and the command reads the options of only the subcommand that runs.
One measurement showed imports twice as slow, because a copy of the build had lost its ahead-of-time cache.
By itself, inference of 100,000 rows takes 50 ms where it took 59. Finding a file's layout adds about half a millisecond.
