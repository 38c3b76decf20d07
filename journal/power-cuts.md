# Power cuts on separate machines

**In short.** Durability was checked on separate machines whose power cuts drop unsynced writes.

Killing a process leaves its unsynced writes in the page cache, so one machine cannot show that "synced on two machines" is true.
This run used six virtual machines of two cores each, whose power cuts drop unsynced writes, and a seventh for the clients. Every
machine ran a worker, five a catalog member and two a coordinator, all started with `./stowage node` at commit 5ddd27d.

    ./stowage bench faults record --url ... --seconds 400 --scale 0.01 --seed 11 --record R
    ./stowage bench faults check R

| Second | Fault | Undone after |
|---|---|---|
| 30 | Power cut of one machine | 10 s |
| 65 | Power cut of a coordinator's machine | 10 s |
| 105 | Power cut of all six | 3 s |
| 165 | One machine cut off from the other five | 15 s |
| 200 | Power cut of all six | 3 s |
| 270 | One machine destroyed, disk and all | never |
| 273 | Power cut of the other five, one after the other within 3 s | 7 s |

The clients confirmed about 20 jobs a second on average, so faults fell right after confirmations. It was one run.

All 8,757 jobs sent under a key ended as done, after 1,074 sendings that met a broken connection or a starting coordinator. The
checker found nothing against any promise: 3,185 answers were right, and 6,042 checks for lost writes found none. Seven reads
ended in an error because their coordinator or a worker went away while they ran. Disk use was not checked in this mode.

With the destroyed machine still missing, every table was back at three copies. Its replacement started on an empty disk, with
secrets that still had the permission to bootstrap a cluster; its catalog member caught up to entry 35,113 in under 3 s before
taking part.

## Again, with shared syncs
Small files have since come to travel and be synced together, over a new transport, so the same faults and seed were run at c0a4628.
All 7,034 keyed jobs ended as done, after 921 sendings that met a broken connection or a starting coordinator. 2,667 answers were right,
5,538 checks for lost writes found none, and every table was back at three copies.
