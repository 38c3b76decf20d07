# Real object stores

## The problem
All tests had used s3proxy on loopback. On MinIO no folder could be written. A 503 during planning failed a job within 2 s, and no role could be assumed.
A scan of 101 MB made 554 requests on 92 new connections, and with 30 ms added to each request a folder of 4,000 files was refused.

## A late deletion on MinIO
`_SUCCESS` and `_INCOMPLETE` have fixed names, so a paused coordinator's deletion can strike a later job's marker. MinIO ignores `If-Match` on a deletion.

| Option | Outcome |
|---|---|
| Overwrite a marker with an empty file, which a pending upload can fence | Reasoned: other programs look only at whether `_SUCCESS` exists. |
| Delete by version id | Reasoned: it needs a versioned bucket. |
| **Sign the deletion for 4 s, by the store's clock, and have a new owner wait 8 s** | It costs nothing without a fault. It relies on the store not holding an accepted request for longer than the difference. |

MinIO also lists uploads only by their whole key. An empty prefix listed them all in our trial, which is good enough for cleaning up, but nothing promises that it is complete.
So `_INCOMPLETE` now names its files, and a new owner discards each by its key.

## Credentials
The SDK's own chain ends at the machine's metadata service, so a location whose keys were forgotten lent the machine's role to its users. That now takes `instance_role true`.

## 100,000 files
Opening each at 30 ms takes 94 s with 32 at once, and 100 pages of a listing take 3 s one after another.

| Option | Outcome |
|---|---|
| Open more at once | Reasoned: 1,000 at once are six times what Amazon allows a prefix. |
| Trust a sample | A column that few files have is lost without a word. |
| **A sample that the workers check** | They read each footer anyway. A file that differs has the job planned again, as a wrong cut of CSV does. |

Binding needs the columns before the filter is known. So it lists only folders, and samples 16 of them; the files are listed once the scans are known.
A long listing is divided by prefixes of its subfolders. Ranges with `start-after` would also divide a flat folder, but rely on the store's order.

## Figures
Two workers of two cores read from a store in memory on loopback, which slept 30 ms before each answer. The machine had a load of 38 on 32 cores, so the times are rough.

| | Requests | No delay | 30 ms |
|---|---|---|---|
| One day of 100,000 Parquet files in 1,000 folders (pruning) | 22 listings, 164 reads | | 0.7 s |
| EXPLAIN of them all (the divided listing) | 151 listings, 64 reads | | 2.3 s |
| Reading them all (64 files ahead; 750 s by calculation without) | 100,064 reads on 292 connections | | 21 s |
| All columns of 3.3 GB of Parquet (joined ranges, reading ahead) | 1,072 reads on 56 connections | 8.2, 8.9, 7.3 s | 8.3, 7.7, 7.3 s |
| All columns of 1 GB of CSV | 296 reads on 34 connections | 1.8, 1.8, 1.7 s | 2.0, 2.2, 2.2 s |
| All columns of 2.7 GB of CSV | 752 reads on 46 connections | 5.3, 5.5, 4.6 s | 5.7, 5.6, 5.1 s |

What the delay still costs is about a dozen round trips before the first row, half of them for the sample of CSV. That store gave no ETags, so no sample was cached.
