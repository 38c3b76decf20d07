# Copies that are computed, and copies that are streamed

**Decision.** On a slow link, the other holders of a task's inputs run the task again instead of receiving its files. Other files travel while they are written.

## The problem
With enough jobs waiting, capped links are 85% full, and about 60% of their bytes were copies of outputs. Between 40 and 58% of the night's output bytes, depending on the seed, come
from tasks that read only files, which two other workers have too. [The alternatives](page-encoding.md) were two copies with lineage, parity, and references to the input's columns.

## How it works
1. When a task ends, its writer compares the task's time, divided by its cores, with the time that its link needs for the files (`ComputedCopyPolicy`). The time is its processor time
   and that of waiting for the disk, since a holder must read the input too. Tasks that spilled, and outputs under 16 KB, are always sent.
2. It sends both holders the stage, the task, and for each file its row groups, coding levels and SHA-256.
3. A holder declines if its cores are over 80% busy or it lacks an input. Otherwise it writes `StagedFiles`, which nothing can read, list or sync.
   They enter the store only if every digest is equal, and the holder answers once they are synced.
4. After any other answer, or none, the member is treated as it always was. So nothing but speed relies on a task's being deterministic, and Commit did not change.

**The writer sends the digest, and not the holder.** The first design had the holder sync its file and report a checksum. But the catalog credits a worker with whatever its inventory shows,
so a wrong file must never have its final name, even for a moment before a power cut.

**Chains of jobs.** A third holder often lacks its own third copy of the input. Once the second copy exists it is asked again, and waits while its link is saturated or replicas keep arriving, for ten
minutes at most. The output could not have been sent in that time either. The writer's heartbeats keep repair away until the copy deadline. Inputs are not pinned: if one is dropped, the bytes are sent.
A holder waits only for inputs that had fewer than three holders, since no other will come. Rows that cannot be recomputed never wait.

## Measurements
    ./stowage bench night --workers 8 --worker-cores 1 --worker-memory 700m --link-mbit 8 --scale 1 --seed 11 --jobs 80 --concurrency 32 --warmup 0

Each line is one run with cold JVMs on a shared machine, and includes those above it. Bytes are reliable, and times are rough. All 80 checksums agreed in each.

| | Jobs s | Third copies s | Kernel MB | Copies computed, MB |
|---|---|---|---|---|
| 7b34d893 | 39.8 | 30.6 | 358 | |
| Computed and streamed copies, four chunks in flight | 48.2 | 21.4 | 348 | 22 |
| A slow link is noticed in one round trip | 33.3 | 21.9 | 292 | 60 |
| 6499bf60, which also has the new pages and repair that fills idle links | 31.6 | 7.1 | 230 | |

**By themselves,** computed copies gain 1.14 times on the scoreboard's `capped-links`, not the 1.70 that was calculated before files became smaller. These runs alternated on a quiet machine, at
aa00aaab with seed 421, and their 120 checksums agreed. Exchanges were then 845 MB of what was left. Each third run also moved 180 MB more in background jobs.

| `STOWAGE_COMPUTED_COPIES` | Jobs an hour | Kernel MB | Copies MB | Processor seconds |
|---|---|---|---|---|
| `never` | 4,718; 4,667; 4,204 | 1,819; 1,819; 2,014 | 816; 818; 824 | 376; 335; 368 |
| `auto` | 5,307; 5,604; 4,793 | 1,497; 1,479; 1,634 | 513; 488; 457 | 401; 422; 447 |

## Why not all that could be computed is
We traced every copy of two nights of 80 jobs on eight workers, at 12 and 8 Mbit/s, on a machine with a load of about 70. In the second, workers were told to ignore that load. Tasks without an exchange wrote 53% of the copies' bytes in both.

| % of the copies' bytes | First | Second |
|---|---|---|
| Computed | 0 | 20 |
| The holders' cores were busy, or in a few cases they lacked an input | 34 | 11 |
| The writer did not yet know that its link was slow | 13 | 14 |
| The task seemed to take too long | 5 | 7 |

The third row lies almost wholly in the first 15 s after the benchmark caps the links, so it belongs to short runs. `WireDelay` needs three late answers, and a chunk that was sized for a free link takes seconds. Trusting one would take every pause for a full link.
The last row came from the clock on the wall, which counted the writer's waits for its core. Now only processor time and disks count. What that gains was not measured, and the rest of the gap is open.

## Why the link's zstd gained nothing
The second line was a disappointment, and had the same cause as that older puzzle. The benchmark caps the links after loading, when the congestion windows have grown to 10 MB.
A window shrinks by at most the bytes that pass through it, so for half the run workers took links of 1 MB/s for 10 to 85 MB/s. They neither computed nor, at first, compressed.
Repair's copies went uncompressed for a second reason: background transfers raise no pressure.

`LinkSpeedMeter` now cuts both windows when a request is late, to what the fastest delivery of the last 1.5 s justifies. zstd then saved 14% of the Parquet files that it was given.
In an uncapped night on four workers, with a load average of 64 on 32 cores, no task saw a slow link, so nothing was computed or compressed.
A first version, which kept only one best sample, did take starved processors for a slow link while the capped benchmark loaded its tables.

## Streaming
`StreamingFileSink` reads back what a task has written, in steps of 512 KB or more, and sends it to the second holder. Only the last part carries the checksum, and makes the receiver complete and sync
the file. It pauses while the copy may be computed instead. A transfer has up to four chunks in flight, and the receiver puts them in order. While third copies drained, the links carried
70 to 80% of their rate in payload; the rest of that phase was the 6 s that repair then waited before it began. Streaming's gain by itself was not measured, since this benchmark's files are mostly smaller than a step.

**What failed.** Two parts of a growing file could share a chunk, and the second waited 60 s for the first. A task that failed left the start of its file on the receiver for a minute; it now withdraws it.

## Not built
- **Computing tasks that have an exchange.** The holder would fetch the task's input instead of its output. In the night's jobs that input was 0.57 to 7 times the output's bytes, so little could be saved.
- **Less processor time for each file.** Parts now name a file by its id alone, but creating, syncing and naming cost what [they did](copies.md#not-done-small-files-in-a-log).
- `replica_bytes` counts a copy that is being computed as nothing, even if it is sent after the job has ended.

## Real power cuts
The simulation only models a disk. Does a computed copy that was counted for Commit survive when every worker's machine really loses its unsynced writes, and its writer stays down?

Four machines of one core each ran a worker with `STOWAGE_COMPUTED_COPIES=always`, and three clients made tables without an exchange. Four times, all four lost their power together while jobs ran, and each time another one stayed down.
The catalog's machine was not cut. **After the last cut, all 502 confirmed tables were read from the other three workers, and had the right counts and sums.** So did the 82 of the first cut, for which no byte had been sent. In all, 2 MB of copies were sent.
The two checks between those prove nothing, because our checker was too slow: one ended after the absent worker was back, and the next cut broke the other off.
