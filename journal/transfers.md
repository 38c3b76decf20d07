# Getting rows in and out

**In short.** Rows travel as bytes or column blocks that workers parse and format, so the coordinator touches no values.

`import`, `export` and COPY are the first things anyone does, and all went through text: a `String` and a boxed value for each cell,
mostly on one thread. The table is `ParquetBenchmarkTable` of the benchmarks at 10 million rows and eleven columns: 1.33 GB as CSV, 572 MB as
DuckDB's Parquet.

## Where it stands
Four workers, the coordinator, a catalog and the client all on 4 cores of a machine under a load of 50 to 150. Builds had no
ahead-of-time caches. Old and new took turns three times, each on a new cluster, in the order of the rows; so the first row also pays
for compiling. The Parquet import is hashed and sorted, COPY FROM goes into such a table, and the CSV import has no layout.

| Seconds | Wall, before | Wall, after | CPU, before | CPU, after | Rows a second, medians |
|---|---|---|---|---|---|
| `import` of Parquet | 40, 45, 37 | 17, 17, 21 | 111, 125, 105 | 61, 58, 74 | 250,000 to 580,000 |
| `import` of CSV | 73, 58, 61 | 11, 10, 11 | 113, 86, 97 | 32, 30, 32 | 160,000 to 910,000 |
| COPY FROM, by psql | 25, 22, 31 | 11, 10, 15 | 54, 40, 63 | 29, 27, 41 | 410,000 to 880,000 |
| COPY TO, by psql | 9.2, 11.5, 17.2 | 4.1, 4.2, 5.0 | 20, 15, 25 | 13, 12, 16 | 870,000 to 2,400,000 |
| `export` | 19, 20, 22 | 4.5, 4.6, 5.3 | 41, 34, 49 | 12, 10, 15 | 510,000 to 2,200,000 |

The four cores are now nearly full, so more should help; that was not measured. Nor was a large plain SELECT, which shares COPY TO's
way up to the lines. A file imported and exported again had the same count and sum of row hashes in DuckDB.

## What changed
- **Cells stay bytes.** Splitting looks for delimiters eight bytes at a time (`DelimiterFinder`), and `FastValueParser` reads what
  is written as PostgreSQL writes it. Anything else, and so every error, still goes to `ValueTextFormat`; a test compares the two
  on 200,000 damaged texts. Columns are parsed one by one, so after an error the cells are walked again in the input's order.
- **A CSV file's types are inferred in one pass, and it is then sent as it is.** It used to be split twice, matched against up to
  six regular expressions for each cell, boxed, and written out again. The client's CPU fell from 47-61 s to 7.
- **Results have numbered pages**, so that four can be written at once. A page used to say where the next one starts. Counting a
  page's size by the byte bound's measure was a mistake, found by reading: NULLs weigh nothing there, but take four bytes here.

## Wrong guess: quicker text would do
The plan was to keep one path, text, and make its kernels quick. Single runs, under a heavier load than those above, in CPU seconds:

| | Text as it was | Quick text, lines joined by the coordinator | Lines joined by workers | Blocks |
|---|---|---|---|---|
| COPY TO, coordinator | 23 | 20 | 5.6 | |
| `export`, in all | 61 | 66 | | 27 |
| `import` of Parquet, in all | 192 | 136 | 151 | 125 |
| ... of which the coordinator | 25 | 15 | 15 | 7 |

(The transport and the compilers' flags also changed between the first and the third column.) The coordinator had meanwhile been
given only the quick compiler, under which word-at-a-time loops are slow, and it is one thread for each client anyway. So it must
not touch values at all: a `ResultRowFormat` now tells the holder how to write its page. With that in place, sending the blocks
that exchanges use was a few lines more. They are 58 bytes a row against 133, and no number is formatted or parsed.

For `import` blocks gained less, and cost more: a client's block can hold a SMALLINT of a million, or broken UTF-8, so
`BinaryCopyInputReader` checks each column's least and greatest value, and its text. That is under 1% of the cluster's CPU. A
malicious block can still expand to a gigabyte of text on a worker.

## What is left
The profile of a load is flat, and led by copies: the kernel's writes, LZ4 and `memcpy`. Rows are written three times (the spool, an
unsorted temporary table, the real one), and parsing starts only when all the input has arrived. For the same reason a table's name is
found to be taken only after the whole upload.
