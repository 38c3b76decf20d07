# Twelve machines with hard disks

## The question
With 4 GB of tables for each worker and disks capped at 200 requests and 150 MiB a second, a round took cbe1aa43 451 s, against 130 s without caps.
Do [smaller files](page-encoding.md), [reading ahead](disks.md) and [writing an exchanged row once](bucketed-exchange.md) bring that to 150 s? And with links of 100 Mbit/s as well,
are there three times as many jobs an hour? One machine cannot say, since its workers share one page cache and one disk.

## The runs
Twelve virtual machines of one core and 4 GB each ran a worker of 2,500 MB, with TLS, and without second layouts or training. One of two cores ran the catalog, the coordinator and the client.
The machines' speeds differ by up to a factor of two, and their tunnels use their cores. cbe1aa43 and the last build each had machines of their own. The outputs of every round had cbe1aa43's checksums.

    ./stowage bench night --url URL --scale 150 --seed 733 --load-only
    ./stowage bench night --url URL --scale 150 --seed 733 --no-load --warmup 0 --jobs 40 --checksums sums.json --metrics-port 8200

| Seconds to the last third copy | No caps, first round | Disks capped | Disks and links capped | GB carried then |
|---|---|---|---|---|
| cbe1aa43 | 134 | 451, in an earlier run | 388 | 24.9 |
| 2ee9f2dc | 129 | **108** | 221 | 17.7 |
| With [fingerprints first](fingerprints-first.md) and sorted outputs, just after a restart | | | 243 | 16.6 |
| With all of [the later steps](fewer-bytes.md), and faster operators | | **107**, as its first round | **166; 167** | 14.0; 14.0 |

**Capped disks meet the goal. With capped links too, the gain is 2.3 times, not 3.**

## What they showed
- **The disk is no longer the limit.** A worker reads 4.2 GB in 8,000 requests, and writes 1.8 GB in 3,800, with the queries that check the outputs. That is 59 s of requests, in a round whose cores are about 80% busy.
  The round's `spilled_bytes` are 0.75 of its `wire_bytes`.
- **Fewer bytes made the third line slower.** Its JVMs were cold, and its machines 90% busy with half-empty links, while the workers went on coding hard. They counted only their own tasks, and now count [the machine's load](fewer-bytes.md#cores-that-only-seemed-idle).
- **The links alone need 94 s** for 14.0 GB, and three times the jobs would be 129 s. Cores and links take turns at being full, since only eight jobs run. In the last 30 s hardly anything runs but one job's exchange of 1.7 GB,
  and of four sampled links one carried 11 MB/s and the others 3 to 8. Why they differ was not traced.

## Requests of a megabyte
The scheduler's reads that reached the disk averaged 1.3 MB for tables and 1.9 MB for task outputs. The disk saw 0.4 to 0.5 MB, and twice the bytes. The kernel cuts requests, and reads on by itself into columns that nobody wants.
**Mapping a range and loading it** stops the latter. It was built (8790d1ea) and taken back, because it makes more requests, presumably by using small pages.

| | Reading | Mapping |
|---|---|---|
| 49 pairs of adjacent ranges of 1.9 MB, on one of these machines | 100 requests, 298 MB | 98 requests, 186 MB |
| 49 single ranges of 1.3 MB | 49 requests, 63 MB | 94 requests, 63 MB |
| `scripts/disk-requests`, all columns (reading is of 46c3564a) | 502 requests, 345 MB | 720 requests, 344 MB |
