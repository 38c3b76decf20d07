# Lists of files outside the heap

**In short.** Long lists of files are packed, and paged to a scratch file of H2's MVStore. The log and the snapshots remain the only durable state.

## The problem
A file took 40 bytes of every member's heap, so a member of 4 GB was full at 57 million. Each change of the topology had repair examine all files again, which took 12 to 21 s
for 18 million, and a worker's return on an empty disk was one command of 6.3 s.

## Options (reasoned; only the last was built)
| | For | Against |
|---|---|---|
| Manifests in files on the workers, as in Iceberg | The smallest catalog | Commit, repair and garbage collection need holders, which change. The state machine would depend on workers. |
| All state in a durable key-value store | Incremental snapshots, and a quick start | New formats for snapshots, backups and rejoining, and the end of immutable versions that are read without a lock |
| Mapped files of our own | No copying | An allocator and compaction to write, no checksums, and a crash on a full disk |
| **Immutable arrays in a scratch MVStore** | No stored format changes. A small catalog never opens the file. | A start still reads the whole snapshot, and a snapshot still writes everything. |

## What was built
- An attempt's files are columns of as few bytes as their ranges need (`PackedColumns`). Holders are in blocks of 1,024 files. At first they were one array, and deleting one of 50,000 files allocated 12 MB.
- Arrays stay in the heap up to a sixteenth of it. The rest go to a file without a name, and are removed from it when nothing refers to them. Each has a checksum.
  A failure to read or write is an `Error`: an exception would count as the command's rejection, on that member alone.
- **The index by worker** is a bit for each worker in each block. Repair's survey remembers each table's unsettled files, and after a change of the topology examines only those and the
  files of workers that changed. A random test compares it with a fresh survey. Its list has an equal part for each receiver.
- The leader cuts an inventory into commands of 500 attempts. A hint of garbage goes only to the workers that held the files, and all workers together ask at most 200 times a second.

The heap still bounds the number of tables and of writes: about 2.4 KB for a write of many files, and a quarter of a byte for each file.

## Measured
`./stowage bench headroom --workers 3000 --coordinators 1 --catalogs 1 --tables N`, with C2 in both nodes and 5 GB for the member. All processes shared a very busy machine of 32 cores, and the scratch
file could stay in the page cache. Each line is one run. Three members were not measured, for lack of disk.

| Stored tables | Files | Jobs a second | p99 | The dead worker's files | The slowest command around its death |
|---|---|---|---|---|---|
| 4,000 | 4 million | 250 | 232 ms | 3,601 | 185 ms |
| 100,000 | 102 million | 600 | 124 ms | 99,601 | 460 ms |

The larger run measured for 40 s and the smaller for 20, each after as long a warm-up, and the machine's load differed. So the two rates do not compare. The jobs use small tables, and
the stand-ins list at most 500 stored files each. In both runs every stored file that lost a copy had it again within the measurement.

## What is left
- A new leader examines absent workers' files at once, but the others at 150,000 a round. With 100 million, a missing copy of an old file may go unnoticed for over ten minutes. [Tables that lack copies now come first](bugs/store-new-leader-overlooks-missing-copy.md).
- A worker still lists its whole folder when it gets a hint.
- Snapshots are whole, and the log holds every file of a commit with the names of its holders.
