# The first file format

**In short.** Tables were standard Parquet, written and read by our own code, with a checksummed index that other readers skip. Such files are still read, but [our own pages](page-encoding.md) have replaced them.

Every job starts with a scan and ends with a write, and the system to beat is DuckDB reading Parquet. Before any of this was
written, throwaway programs had the Java Parquet libraries reading 9 to 16 million rows a second and hand-made pages 65 million.
So the files are standard Parquet, with our own encoders and decoders, and the Thrift structures come from
`parquet-format-structures`.

All figures are from one thread of a shared 32-core machine under a load of 10 to 20, with the file in the page cache, on the
benchmarks' table `ParquetBenchmarkTable`: 1,048,576 rows, eleven columns.

## Where it stands
`./stowage bench kernels ParquetBenchmark SmallFileBenchmark`; these runs had the serial collector and longer iterations.

| All eleven columns | ns a row | Bytes a row |
|---|---|---|
| We scan our file, checksums verified | 48 ± 19 | 55.3 |
| DuckDB scans our file | 62 ± 9 | |
| DuckDB scans its own (its defaults) | 164 ± 18 | 57.1 |
| We write, with summaries | 190 ± 36 | |
| DuckDB writes | 553 ± 170 | |

Nearly all of the gain in scanning is the choice of encodings, not our loops: on our file DuckDB is within the noise of us.
Filtered scans have not been timed.

A file of 100 rows takes 15 µs to open and scan, and 170 µs to write with its task's summaries. Written and synced alone it
takes 1.0 ms; sixteen synced together take 0.6 ms each. On a busier disk that was 4.0 against 0.9 ms.

## Encodings
JMH's error bars on this machine were wider than the differences, so each option was a changed copy of the source, timed as the
best of 25 passes over one column. Each cell is ns to write (without summaries) / ns to read / bytes, for one value.

| Column | Chosen | Rejected |
|---|---|---|
| Sorted id | delta-packed 2.7 / 1.3 / 0.15 | plain + LZ4 6.0 / 3.2 / 2.0 |
| Random BIGINT below 10^7 | delta-packed 4.3 / 1.9 / 3.2 | plain + LZ4 12.5 / 4.1 / 5.1 |
| Rising TIMESTAMP | delta-packed 4.5 / 1.8 / 3.4 | LZ4 on top 11.5 / 2.8 / 2.9; plain 5.2 / 1.8 / 8.0 |
| DOUBLE, 1,000 values, 5% NULL | dictionary 8.8 / 3.8 / 1.4 | plain + LZ4 17.4 / 4.6 / 3.7 |
| DOUBLE, a million values | plain 6.2 / 1.9 / 8.0 | LZ4 17.2 / 3.9 / 5.3 |
| DECIMAL(38, 2) | 16 bytes + LZ4 16.8 / 4.5 / 6.0 | no LZ4 8.7 / 3.1 / 16.0 |
| Text, 5 values | dictionary 16.4 / 1.1 / 0.4 | lengths + LZ4 30.6 / 5.1 / 2.9 |
| Text, random 13-byte codes | lengths, no LZ4 11.8 / 3.6 / 13.0 | LZ4 45.9 / 7.7 / 9.0 |
| Text, six words | lengths + LZ4 59.8 / 16.7 / 15.4 | no LZ4 22.0 / 6.5 / 34.2 |

- **LZ4 only if it saves two fifths.** The first rule was a quarter for text. That spent 34 ns on each code to save 4 bytes. A
  byte saved is also two bytes not sent and three not synced, which is why prose is still compressed; that weighing is
  reasoned, and was not measured on a cluster. After a page that does not compress, fifteen are not tried.
- **Wrong guess: a dictionary of five words is nearly free.** It cost 16 ns a value. The hash branched on the text's length, and
  the lengths were random. Masked loads, and comparing the first sixteen bytes as two numbers, brought it to 10.
- Integers get no dictionary. Parquet has no packed encoding for sixteen-byte values, so wide DECIMALs are [narrowed](#narrow-columns) where they fit.

## Narrow columns
Copies of outputs had become the larger half of the night's traffic. The 319 output files of one freight round at scale 0.5 had 24.3 MB of pages:
TIMESTAMPs 26%, BIGINTs 24%, DECIMALs 12%, INTEGERs 12%, text 10%, and DECIMALs of over 18 digits 8%. We encoded them again in the other ways that
standard Parquet allows. The last three rows were sized with another library, with the better choice taken for each column of each file.

| Option | Bytes saved | Outcome |
|---|---|---|
| **TIMESTAMPs in milliseconds, where all are whole ones** | 6.4% | Built |
| **Wide DECIMALs as DECIMAL(18), where all fit** | 1.0% | Built. It spares LZ4, which pays for converting the TIMESTAMPs. |
| Dictionaries for whole numbers and DECIMALs too | 3% | Not built: a hash lookup for every value |
| BYTE_STREAM_SPLIT and LZ4 for numbers | 12%, much of it the same bytes | Not built: LZ4 on packed values had more than doubled the time to write them (above) |
| zstd 1 on every column | 18% | Not built: slow links already compress what they carry, and every scan would pay |

Together the two took the files from 24.56 to 22.75 MB. Writing them all took 219 ms of CPU before and 220 after, and scanning them 58 and 57 (the best of 20 passes,
on a busy machine). We had expected three times as much from the DECIMALs; LZ4 had already found most of their redundancy.

The form is part of a file's schema, and must be chosen before its later rows are known. The writer starts narrow, and the first batch nearly always shows
which columns do not fit. If a later one does, the open files are finished and the task goes on with all columns in full, so a partition gets one more run at most.
Exported files always have the declared types.

What is left is mostly a common divisor: freight times are whole minutes, and would lose 16 more bits. Only an encoding of our own could remove those,
and then other programs could no longer read the files.

## Our reader never parses Thrift
Parquet's page checksum covers the page's body, but not its header, and nothing covers the footer. One flipped bit in a header's
encoding or count would give wrong rows. So each row group is followed by a directory of its pages, and the footer is preceded by
an index with the file's layout stamp (its interval and order) (`DataFileIndex` has the picture). The index's checksum also covers
the footer, the index holds each directory's checksum, and a directory holds each page's. Other readers skip these bytes. They get
the standard page checksums, row group statistics and the stamp as text, but no page index. This was designed so, and not measured
against parsing Thrift.

The n-th page of every column holds the same rows, at most one batch. So a page's bounds skip it in all columns, and a page is
decoded straight into one vector. A column is decoded only when a condition needs it or a row has survived; it is then decoded
whole, and the survivors are gathered lazily.

- **Wrong guess: small files need a cache of parsed footers.** With the index, a scan takes 15 µs with the cache and 16 without.
  It stays for large files, whose index grows with their row groups; its worth there is not measured.
- The tests flip a bit in every byte of a file and try every truncation. Four planted faults were each caught: NaN left out of
  the maximum, NULLs left out of a comparison's outcomes, `>` for `>=` in the bounds, and a checksum not checked.

## Summaries for the optimizer
The aim was a tenth of the write. They are taken from pages, where NULLs and bounds are known already, and a dictionary's
entries are hashed once and not once a row. DataSketches insists on MurmurHash3 for each update, so we fill the HyperLogLog
registers with a cheaper hash and hand it the image; its own update was not timed. (The library has since gone altogether:
[scan-cost.md](scan-cost.md).)

| ns a row, summed over the columns | With | Without | Share |
|---|---|---|---|
| Hash and register in one loop | 222 | 173 | 22% |
| Hashing in a loop of its own; text hashed without branches | 153 | 128 | 16% |

(The second row also has the new rule for LZ4.) **The aim is missed.** Whole numbers pay about 1.3 ns each and text without a
dictionary 7 to 8, almost all of it for the distinct count. Sampling rows would be cheaper, but such sketches do not merge.

## Foreign data
FastCSV was used first: it tells its caller whether a cell was quoted, which is all that PostgreSQL's rule for NULL needs. But it
takes a quote in the middle of an unquoted cell literally, where COPY opens a quoted stretch, and it has no ESCAPE. So cells are
now split by hand. They stay bytes until they are parsed, so that bad UTF-8 is reported for its own line and not on a buffer. That
costs some speed: 748 ns of CPU against 656 for a row of 126 bytes, in one run side by side on a busy machine. Copying plain
stretches in bulk did not help (762 against 597, and 439 against 360), so it was left out.

With FastCSV, a row of 131 bytes first took 2,640 ns to read;
parsing the usual form of a timestamp by hand, and not by a regular expression, brought that to 800. Cells have since stopped being strings: [transfers.md](transfers.md).
