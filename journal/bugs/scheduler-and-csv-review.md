# A review of the task scheduler and of reading CSV
A model that had written neither read both, and tried them on local clusters with workers of one core. The machine was overloaded, and each figure is from one run.

## The scheduler
### What held
- Fourteen users each ran one kind of job on 6 million rows, beside up to seven endless ones: CREATE TABLE AS with and without a layout, DELETE, UPDATE, MERGE, a large aggregate,
  a sort, a join with a small table, a self-join, `read_parquet`, `read_csv`, COPY to Parquet and to CSV, and COPY FROM. In three runs the workers logged 101 evictions.
  Every answer was that of the job alone, and after the first two runs no spill file or pending file was left.
- Ten kinds of long loop, such as a LIKE on long texts, a join with one key, and `power` and `sqrt` of long numbers, delayed another user's small job by at most 0.11 s. Each obeyed a cancel.
- Reading found no lost wake-up and no leaked place. A `catch` in the Parquet reader could wrap an eviction, but the scheduler goes by its own flag, and not by the exception.
- Not tried: evicting a task that has already finished some external files, a store other than a folder, and workers of several cores outside the simulation.

### A stream of jobs starved the others
A free place for long jobs always went to a task that overstayed, and among queued tasks to the lowest level. With seven clients that each sent one job of 2 s after another,
some task always overstayed. So a job that had been evicted, or was between two tasks, never ran again.

Now the last free place goes to the user with the least service, which for this purpose halves every 20 s. `CoreAllocatorTest.noJobStarvesBehindAStreamOfJobsOfSomeSeconds` shows it.

| Simulated, on one core | Before | After |
|---|---|---|
| A large job beside 12 such clients, as a part of its fair share | 0.04 | 0.78 |
| The slowest of those clients' jobs, in a run of 300 s | Never ended | 39 s |
| The part of the core that evictions waste there | 0.6% | 10.3% |
| The same on four cores | 0.5% | 0.9% |
| Jobs that two such clients end in 600 s beside 5 endless jobs, and beside 12 | 101, 96 | 93, 46 |

The earlier rule wasted little because a starved client sends nothing more. The last row is the price of giving endless jobs turns, since each turn ends in an eviction.
It was 37 and 22 in the first version of the fix, so a task that was evicted from a place for long jobs now claims none for five minutes.
Another version only kept the place free. One user's evicted jobs still starved then, because tasks that have started go first, so the claimant now starts at once.

On a real cluster, 20 users sent jobs of about 3 s for two minutes. Before, 11 of them had a job that took 101 to 145 s, and 76 jobs ended. After, the slowest took 79 s, and 72 ended.
With jobs of 1.4 s on three workers, nobody starved even before.

### A limit that stays
Beside endless jobs that hold every place, a job loses its place after each stage. Five stages of 0.6 s take 90 to 220 s in the simulation, beside four to eight endless jobs.

## CSV
About 115 small files and folders were read by cbe1aa43 and by this build, and 15 files of 900,000 rows by this build, most with one odd line near the end. The tests are in `CsvIntakeTest`.

| Found | Now |
|---|---|
| In a folder, `1.5` in a file with commas made `1,234` in a file with semicolons 1234. The reverse made `"1,234"` 1.234. | An error |
| Subtotals were rows, also after following the advice to skip the grand total. So was a total above a last row of averages. | An error, if the first is among the first 100 rows and has a label |
| A last row of totals without a label was a row in a file of more than one batch, and so was a labelled one in a file without a header. | An error. In a large file, each number must reach the sum of the last two batches. |
| The last row of a ROLLUP would have been refused in a folder that COPY wrote. | Read |
| A repeated header was a row if all columns were text, or if it had a byte order mark, as when a spreadsheet's files are joined. | Passed over. Above text, a header such as `a,b` may also be a row, and is kept. |
| Each decimal comma and dotted date went through up to five patterns. The first `read_csv` of 900,000 rows took 9.2 s. | 3.1 s, and 0.4 s when repeated. `CsvSpellingTest` holds the shortcuts to the patterns. |
| Rows of only NULLs are passed over at a file's end and with Windows line ends, where cbe1aa43 kept them. | They cannot be told from a spreadsheet's empty rows, so both are now an error that names `empty_rows` (`CsvIntakeTest`). |

Late codes, `n/a`, times, fractions, long numbers, empty rows and open quotes all gave the right line and option. Ids with leading zeros, addresses and folders that mix date orders were read rightly.

These are still misread, since nothing in the file tells: the first row of a headerless file of only text, a total above the rows, subtotals without a label,
a list such as `"103,104,105"` (a number), a version such as `1.2.2019` (a date), and `52.123` beside a column with decimal commas (52123).

These loaded in cbe1aa43, and now need the option that their error names: a few codes among numbers (`12a`, `C536379`, chromosome `X`), versions such as `1.2` beside `1.2.3`,
sort codes such as `20-11-05`, columns such as `12%` or `$5`, one column whose values have semicolons, a header of years, and a last row whose name is `Total` or `sum`.
