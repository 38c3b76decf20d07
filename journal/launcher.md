# The launcher and the local cluster

**In short.** `./stowage` builds into immutable folders, and a cluster can be bootstrapped only by a permission that expires.

All times are from a 32-core machine that other work kept busy, at loads of up to 130. They are upper bounds.

## Building on first use
**Problem.** `./stowage` must build without checks, yet Maven takes unchecked classes for up to date, so a later `verify` would skip
Error Prone. And a build that rewrites jars breaks the nodes that are running from them.

So the launcher's profile builds into `target/launcher`, and the jars are then gathered in a folder that never changes, named for
a checksum of the sources. Modification times were not tried: a copy or a checkout changes them. Finding the JDK and taking the
checksum cost 72 ms together at a load of 130; the first build took 24 s. The latest eight builds are kept, so a cluster that has
run through more than that must be restarted.

## What a process needs beside its heap
`--worker-memory` is meant to bound the process. The first guess was 80 MB and 15%, from an idle gRPC server's 70 MB. It was wrong:

| Worker of `180m`, one core | Heap | Idle | Peak resident |
|---|---|---|---|
| 80 MB + 15%, after a load of 2M rows and a DISTINCT | 85 MB | 87 MB, 21 threads | 202-218 MB at the end |
| The same, trimming the native heap | 85 MB | | 207 MB |
| 120 MB + 10%, trimming, after 40 freight jobs at scale 0.05, all right | 54 MB | | 174-182 MB |

Native memory tracking showed where it goes: classes and symbols 33 MB, the compiler's arenas up to 21, network buffers up to 18,
the shared class archive 14, code 11. About 25 MB of the resident size are files that all workers of a machine share. The bound is
thus calibrated and not enforced, and only for small workers; for large ones the 10% is a guess. Operators get half the heap.
These figures are from before [warm-up.md](warm-up.md), which has the present division and compares the collectors.

## Which process is which node
Recorded ids go stale, and a folder may be emptied under a running node. So there are none: a node's process is the one with our main
class and the node's folder among its arguments. The class path goes by the environment, to keep those short.

`status` could have asked the catalog, but that has no answer without a quorum, and shows a paused worker as up for several
seconds. Each node therefore tells its own state over HTTP: no process is `down`, no listener or 503 is `joining`, and two seconds
of silence is `down` with a pid.

Free ports are drawn from 10,000 to 32,000. Port 0 would give one of the range for outgoing connections, any of which could take it
while its node is down.

## Bootstrapping a new cluster
Catalog members on empty disks must start a new cluster the first time, and never after they have lost their disks. A flag on the
command line cannot tell them which case it is, because any supervisor would repeat it, and a marker file in the member's folder
is lost with the folder. So the permission to bootstrap is a line in the secrets file. It expires after a day, and a marker file
beside the secrets records that it has been used. But if within that day *all* members lose both their folders and their markers,
they bootstrap an empty catalog. It would report every table as unknown, and as its attempt numbers rose, it would tell the
workers to delete their files.

No rule among the members can prevent that, because their disks look as on the first day. Nor can they ask the workers first,
since they do not know who those are. So bootstrapping stays possible, but each catalog gets a random *origin*, and a node that
remembers an earlier origin can stop it (`CatalogOriginState`). These details were reasoned:

- The origin goes with every call to the catalog and every question about which files may be deleted, and not only with a
  registration. A running node does not register again unless told to, and its incarnation's number may well be valid in the new
  catalog.
- Only an *earlier* origin stops a catalog. Otherwise a node that had joined the wrong one would stop the restored one.
- A coordinator on an empty folder comes up before any worker can object, so the catalog answers nothing about tables until a
  worker has joined.

## The order of a night
`run` first let a job wait for later ones only if its input was missing. So a reader listed before a `CREATE OR REPLACE` read the new
table on the first night, and the day before's on every other. Keeping strictly to the order given would be as repeatable, but
`run night/*.sql` lists files by name. Now the order depends on the files alone. The price: a job cannot read the old rows of a table
that the same night creates afresh, unless the new table is made from them. Such a job goes in a `run` of its own.

## Figures
`up` with three catalog members, a coordinator and four workers took 6 s. The demo, pinned to two cores that it did not have to
itself, took 93 s after the build.
