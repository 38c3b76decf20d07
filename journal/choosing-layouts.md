# Choosing second layouts

## The problem
Over half of the freight night's exchange bytes were the same base tables, moved on the same keys in every round. Thirteen second layouts,
chosen by hand, removed most of that, but building them cost more than two whole rounds. So the system must find such layouts without
hints, and must not build any for jobs that do not come back. [docs/layouts.md](../docs/layouts.md) has the rules that resulted.

## Where the evidence is kept
| Option | Why not, or why |
|---|---|
| In each coordinator's memory | The one that decides would see only its own jobs, and a restart would forget them. |
| Sums in the catalog's state | They would need a snapshot format, an eviction rule inside the state machine, and a cluster version for every change to that rule. |
| Planning the recorded texts again | It gives estimates and not measurements, costs a search for each job, and fails once a job's inputs are dropped. |
| **In each job's metrics** | It travels in the log entry that ends the job, so there is no new command. The job history already bounds and compresses it. |

A job records at most 16 exchanges and 16 reads. Every coordinator follows the history, with at most two reads every two seconds, and sums
it up in memory. The sums can be changed in any release, because they are not stored.

## When to build
| Option | Why not, or why |
|---|---|
| At the first exchange | A night of one-off jobs would pay for a build and a replica each time. |
| After a fixed number of runs | Most freight jobs read about a quarter of a table and one reads all of it, so their layouts pay after 4 to 15 rounds. No one number fits. |
| **When the exchanges add up to the build's cost** | This is the usual answer to "rent or buy". It needs no forecast, and costs at most about twice as much as foresight. |

That rule alone does not keep a night without repeats within 5%: three different jobs on one key can buy a layout just before the night
ends. So evidence from exchanges that have each come fewer than three times may only spend 4% of all shuffled bytes, plus what
layouts have saved.

Time is counted in jobs and not in seconds. A clock would expire everything between two nights, or nothing in a test that takes a minute.

## Figures
`./stowage bench nights` at 6b2efd21, at scale 1 on 8 workers, with the default budget and every answer checked. Bytes are `wire_bytes`, plus the
exchanges and replicas of background jobs. At 9615486 a freight round had about 110 MB. These shares include the better plans that came with the
same release. [Another entry](earlier-runs-on-one-machine.md) has the runs at full length, with processor time.

| Freight | Jobs | Exchanges, MB | Background, MB | MB a round | Of 110 MB | Layouts | Their disk |
|---|---|---|---|---|---|---|---|
| First night | 1,000 | 923.9 | 197.6 | 44.9 | 41% | 12 | 29.8% |
| Second night | 1,000 | 704.7 | 0.4 | 28.2 | 26% | 13 | 29.8% |
| 9,000 jobs, by arithmetic from those two | | | | 30.1 | 27% | | |

The first layout is built in round 3. Without range layouts (56e1dfe1) the second night had 759.7 MB and sorted 45.3 million rows; with
them it sorts 35.1 million. When all templates changed halfway through 1,626 jobs, the system dropped seven of its nine layouts and built six.

These two were run at 56e1dfe1:

| | Budget 0 | Budget 30 |
|---|---|---|
| 300 jobs of which none repeats | 516.3 MB | 516.3 MB, and no background job |
| TPC-H, MB a round | 9.2 | 5.5, after one build of 74.7 MB |

TPC-H shows the price of not knowing the future. Its one layout pays only after 20 more rounds, because it has to store `o_comment`, which the
query uses only to filter.

## The advisor
It shares the merging of demands with the chooser, but asks the optimizer instead of waiting for evidence, since it must also weigh jobs that a
change would hurt. Estimates give only the proportion that a change saves of a job, and the job's measured bytes give the size.

We ran 400 freight jobs twice at scale 0.5 with a budget of 0 (6b2efd21), and asked for advice, which took 15 s on a busy machine. Then we ran each
statement in turn, and all 400 jobs again after each. Figures are MB of `shuffled_bytes` for 800 jobs, which had shuffled 3,082 MB.

| Table | Change | Predicted saving | Measured | Predicted size on disk | Measured |
|---|---|---|---|---|---|
| `parcels` | Second layout by barcode | 559.7 | 559.7 | 22.8 | 19.2 |
| `invoices` | Second layout by shipment | 143.3 | 146.2 | 4.7 | 2.9 |
| `shipments` | Second layout by customer | 101.5 | 212.9 | 5.0 | 5.3 |
| `tracking_views` | Own layout by visitor | 110.5 | 110.5 | | |
| `payments` | Second layout by customer | 72.3 | 72.3 | 2.8 | 2.7 |
| `tracking_views` | Second layout by shipment | 83.9 | 83.9 | 6.4 | 5.3 |
| `shifts` | Own layout by driver | 27.3 | 31.8 | | |
| `fuel_purchases` | Second layout by vehicle | 16.5 | 24.4 | 1.0 | 1.1 |
| `drivers` | Own layout by driver | 8.1 | 7.7 | | |
| Two nightly outputs | Second layout by postcode | 94.5 | 0 | 7.8 | 8.2 |

Where a change removes all of a job's exchanges, the prediction is exact. Where it removes some, it depends on the estimates, and for
`shipments` it was half the truth. The last row was bad advice: the jobs replace those tables before they read them. The advisor now
counts only the reads of a table's present version.

## Wrong guesses
- **Only hash exchanges matter.** The first test built nothing, because the optimizer gathers an input of a few megabytes on one worker.
  A gather below a keyed operator now counts as an exchange on that operator's keys.
- **One job cannot move more than its table.** An exchange above grouping sets does. In 22 rounds, five nightly outputs got a layout
  after their only reader had finished, which wasted 57 MB, or 6% of the night's exchanges. A layout now needs three runs in any case.
- **Every job makes an unread layout older.** The benchmark reads and then drops each output when the night is over, as a real pipeline
  would. Those thousands of jobs would have made every layout look abandoned. Only jobs that derive a table, exchange a scan or read
  a layout count now.
- **Ranking by net bytes chooses between the two kinds of advice.** A second layout always sends less than a rewrite, so the advisor never
  proposed one. It now prefers the rewrite where that saves as much and hurts no job.

## What is left
- The advisor proposes no range layouts, because it cannot try one out without a sample of the rows.
- The chooser does not ask the optimizer whether it would read a layout before building it. One that is never read is dropped, and each
  later try needs four times the evidence.
- Savings are counted in bytes alone. A layout that would only spare a sort is not built.
