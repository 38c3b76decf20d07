# Two days of jobs in a small heap

**In short.** Two days of jobs are kept as compressed, immutable blocks in the catalog's heap.

## The problem
The 90-second flood failed the check ONE_OUTCOME, which says that every job key has exactly one outcome. Run again with its
details kept, it had 27,622 breaches, and those that it listed were confirmed jobs missing from `system.jobs`: 98,329 refusals had
gone through a history of 50,000. At the target rate the same would happen in 5.6 hours.

## Why memory had not levelled off
We sampled each process, and took histograms of the heaps. Workers stayed at 350 MB.

- **Catalog members did grow**, from about 270 to 600 MB, with over 200 MB in use after a collection. Each job was a graph of small
  objects, and its key kept a second one. With the change below, the live heap was 33 and 36 MB at 25 and 80 s into a flood.
- **Coordinators did not leak.** Their live heap was 166 MB at both times: 2,070 sessions with 48 KB of buffers each, and a full queue.
  Their resident size goes on rising for about a minute after that, to some 900 MB, as G1 enlarges the heap for the rate of allocation.
  We had suspected sessions left behind by clients that gave up; their number was level too.

## The design
| Option | Verdict |
|---|---|
| Raise the limit | Gigabytes of objects, all encoded again for every snapshot. |
| An embedded database beside the log | A second thing on disk that can be old, damaged or full, and that snapshots must agree with. |
| **Immutable compressed blocks in the heap** | Chosen. A snapshot copies them as they are. |

A block is 256 records in one zstd frame. Beside it lie each record's id and six small tags (token, key, user, target, state, minute), so
a search decodes only what it finds, and outside the state machine's lock. Jobs of a night repeat each other's text, which is why blocks
beat compressing records singly.

There are four logs: recent jobs, older jobs, refusals and keys. Refusals push out only refusals. When recent jobs exceed 48 MB,
the oldest are cut to 120 characters of text, so that long statements lose their text before any job is forgotten. A key has a
record of fixed size and does not depend on the history. Eviction goes by compressed size, which may differ between releases; only
what is shown depends on it.

Filters on those tags, on ids and `ORDER BY id ... LIMIT` reach the catalog. Under any other `ORDER BY ... LIMIT` the coordinator
keeps only the leading rows.

## Figures
`scripts/large-history`, on a very busy machine (a load of about 80 on 32 cores), with the quick compiler only. 600,000 keyed jobs of
722 characters at 9,000 an hour, of which the history keeps 500,000, and then 200,000 refusals:

| | |
|---|---|
| Heap | 128 MB |
| Submitting and ending one job, in the state machine | 305 us |
| Snapshot | 105 MB; 10 ms under the lock, and 0.6 s to write |
| From starting a member of 512 MB to its first commit | 10 to 12 s, with the JVMs of the commands that poll it |

A second run, of 520,000 jobs, timed reads through psql, twice each, at a load of about 100:

| Read of `system.jobs` | |
|---|---|
| By `id` | 166 and 26 ms |
| By `job_key` | 86 and 88 ms |
| The latest 100, all columns | 404 and 320 ms |
| A count by `state`, of none | 123 and 149 ms |
| The last hour's 8,400 | 3.6 and 1.6 s |
| `GROUP BY state` over all 600,000 rows | **Not finished after several minutes** |

The last led to [the changes below](#reading-the-whole-history).

The 90-second flood, unchanged, passed at 5e6581a on the same busy machine: every promise held, 85% of the peak got done, and memory
went from 2,823 to 4,357 and 4,586 MB, which is 5% over the second half. It sent about 68,000 jobs, half as many as the run that failed.

## Reading the whole history
`SELECT state, count(*) FROM system.jobs GROUP BY 1` was profiled over 499,776 jobs and 99,904 refusals, with a catalog member of 512 MB
and a coordinator of 1 GB. We had suspected the plan, in which the rows travel. In fact nearly all the time went into 600 pages read one
after another. In the catalog, 60% of the samples decoded records and 26% encoded them again, by reflection, and each page decoded up to
a thousand records from each of the three logs to keep a thousand in all.

`JobHistoryPager` now asks for eight pages at once. Seven are ranges of a thousand ids, so they decode nothing in vain. No message changed.

| On a busy machine (a load of 30 to 55 on 32 cores) | |
|---|---|
| Before | 111 s |
| After, three runs | 13.4, 12.6 and 17.1 s |
| With three sums and a maximum as well, on a worker of 4 GB | 16.2 s, with up to 464 MB of the coordinator's heap in use |
| The same scan with one sum, on a worker of 1 GB | Refused: the plan would exceed that worker's 25 MB |
| Eight scans at once, at first | **The coordinator ran out of memory** |
| Eight at once, with `SystemTableReadLimiter` | Six answered after 16 to 76 s and two were refused after 65 s; a job beside them took 0.3 s |

Each statement was limited to 32 MB of rows, but as objects and as a message they take many times that, and eight may run at once.
So a statement now needs a permit to hold more than 1 MB, and each coordinator has only one. A shared budget in bytes would let
scans fail each other halfway. A read of system tables also did not notice a cancellation while it collected rows, and now does.

This is still slow for 600,000 rows, and much of the gain needs spare cores on the catalog's leader. A scan by the workers, of the
compressed blocks themselves, would remove both that and the limits on size. It needs new messages, and has not been built.
