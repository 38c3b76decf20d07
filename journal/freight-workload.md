# The freight workload

**In short.** Every system generates the same tables from SQL, and runs 40 job templates that reuse all, some or none of their
layouts.

Every later version is measured on this workload, so it had to be right before there was a Stowage to run it on. It was built
against DuckDB 2.0, PostgreSQL 15 and Spark 4.3. Timings are single runs on a shared 32-core machine: read them as orders of
magnitude.

## Data that every system makes for itself
Files would have to be made in one place and sent to 600 workers, and again to the reference. So a table is a query over
`generate_series`, and a value is a pure function of the seed, a name and a key (`RandomSqlExpressions`). `shipments`, `legs` and `invoices`
agree on a shipment's customer because each computes the same draw, not because one reads another.

- **The hash.** Overflow is an error in PostgreSQL, which rules out the usual multiply-and-shift mixers, and MD5 gives text.
  A draw is the product of two linear congruences with different prime moduli, reduced by a third prime; nothing exceeds 2^63
  for keys below 2^40, which is about scale 99,000. This was the only design tried. A chi-squared test over two draws and a
  neighbouring key, at the top of the key range, is in the tests, as are the last rows of every table at scale 90,000.
- **Zipf without logarithms.** `EXP` and `LN` may differ in the last bit between C and Java, and one bit can change a key
  (reasoned, not seen). Instead a draw picks an exponent uniformly, then a value uniformly below that power of two, which gives
  1/rank in steps. `POWER(2, k)` is the one floating-point operation behind a key, and it is exact.
- **The most frequent keys are levelled.** Pure Zipf would give one of 50,000 customers 8.8% of all rows. Here the eight heaviest
  are level. Measured at scale 1: each has 1.8% of the shipments, the next ones 0.9%, and 45,491 customers have any. The busiest
  depot has 4.0% of the scans, and NULL is the heaviest vehicle, with 8.0% of the legs. `invoices` is stored by that skewed
  customer key on purpose.

Scale 1 has 23 tables and 20.1M rows: 4.6M scans, 4.4M readings, 2.5M legs, 2.0M parcels, 1.6M invoice lines, 1M shipments.

## Jobs
There are 40 templates: 17 whose large inputs all have the layout that the job needs, 13 where some do and 10 where none do.
Twenty read earlier outputs, in chains of up to three jobs, and three have 25 operators or more: 31, 31 and 39 in their logical
plans.

The classes were first assigned by reading the SQL, and then checked by planning one round for four workers, with the statistics
of the real tables and outputs at scale 1. These are the optimizer's estimates of the bytes in exchanges, not measurements:

| Class | `aware` moves | As a share of `blind` | As a share of `naive` |
|---|---|---|---|
| all | under 0.05 MB; 15 of the 17 plans have no exchange | 0-4%, but for one job that joins only replicated tables | 0% |
| some | 0.9-75 MB | 28-96% | 14-84% |
| none | 1.5-70 MB | 100% in all ten | 29-100%, since one exchange can serve two operators |

Reading was wrong once. `spoiled_cargo` goes from vehicles to shipments and was filed under "some", but the side that has to
move is 438 rows, which are broadcast. It is now under "all".

A round on a real cluster, at scale 0.2, bore the classes out. Measured `shuffled_bytes`, in MB:

| Class | `aware` | `blind` | `naive` | `aware` over `blind`, by template |
|---|---|---|---|---|
| all | 0.01 | 82.9 | 217.1 | 0 bytes in all but `spoiled_cargo` |
| some | 25.6 | 62.3 | 95.6 | 0.20-0.97 |
| none | 70.2 | 70.2 | 126.6 | 1.00 in all ten |

- A night consists of rounds of all 40 templates, so the mix does not depend on the seed. Most jobs look back over a period with a
  Pareto distribution, from four weeks to the year. A template's periods step through that distribution by the golden ratio, so
  that two seeds should give nights with a similar amount of work. All periods end in the year's last fortnight, so a job's inputs
  overlap.
- In one round at scale 1, outputs ran from 357 to 400,000 rows.
- Each job has one right answer: rankings have total orders or use `rank`, and no quotient or DOUBLE feeds a filter, a key or
  a later job's arithmetic. A test runs every template on the same rows stored in two orders.
- **What keeps it from favouring Stowage.** Ids rise with time and DuckDB's Parquet files are sorted like Stowage's, so both can
  skip by statistics. Partition counts differ between tables that are joined. Look-back periods touch only the last few
  partitions of the range tables. One window wants the reverse of the stored order.

## Checked on other systems, by hand
| | Result |
|---|---|
| PostgreSQL 15, scale 0.05 | All 23 tables equal DuckDB's, and so do 120 jobs. So do TPC-H's 22 at scale factor 0.1. |
| Spark 4.3, scale 0.05 and TPC-H 0.02 | All 40 templates and 22 queries run unchanged, with DuckDB's row counts. Values were not compared. |
| DuckDB on Parquet, 12 threads, 8 jobs at a time, scale 1 | 120,000 and 159,000 jobs an hour in two runs of 120 jobs; TPC-H 242,000 |

The two DuckDB runs differ by a third with no change to what is timed: ratios need alternating runs on a quiet machine.
The PostgreSQL run went through the driver that Stowage uses, with the layout clauses taken out.

To stay portable, jobs never divide integers (Spark gives a fraction), subtract timestamps or cast to DOUBLE. TPC-H's queries
3, 10, 11 and 18 get a last sort key, because the specification leaves their ties open.

## Checking answers
The answer is fetched as CSV and paired with the reference's rows inside DuckDB, which can spill: rows that agree on the exact
columns are paired in the order of their DOUBLEs. Rounding can swap two such rows, so the leftovers, 10,000 at most, get a
second look in memory. That takes 0.6 s for 400,000 rows of 11 columns, on 8 threads. A checksum is tried first, but cannot
allow a tolerance or show the wrong row.

Traps:
- DuckDB writes `sum(integer)`, a HUGEINT, to Parquet as a DOUBLE. Jobs whose sums are read later cast them to BIGINT.
- Reading the CSV as the reference's types would round a wrong 1.004 to a right 1.00, so a value must fit without rounding.
- "The last place kept" would let 0 pass for 0.9, so only decimals of six places or more get that slack.

## A wrong guess
DuckDB was expected to spread `generate_series` over its threads. It does not: making the tables one after another took 24 s
with 8 threads, 6.7 s of it for `scans`, and a night on DuckDB makes them twice. With six tables at a time, the whole command
went from 100 s to 29 s, though some of that gain is a quieter machine. The tables are now made in slices: see
[peers.md](peers.md).
