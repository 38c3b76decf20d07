# Reading ahead, and several disks

**Decision.** Each disk has a scheduler that brings announced ranges into the page cache, in requests of up to 2 MB. A worker may have several disks, and gives up one that fails.

## The problem
With 4 GB of tables for each worker, disks capped at 200 requests and 150 MiB a second cost 3.5 times the time, and moved a quarter of what they could. Scans read 32 KB at a time on their own cores,
and left the rest to the kernel, which cannot know which columns are wanted. Waiting workers were taken for stragglers.

## Where the bytes wait
| Option | Verdict |
|---|---|
| Buffers of the scan | Two megabytes for each column of each open file. A merge of 50 runs of 20 columns would need 2 GB. |
| `posix_fadvise` | Java does not expose a file's descriptor, and nothing tells when the read has ended, so a task could not give up its core. |
| **Threads that read into a buffer which is thrown away** | Chosen. The page cache holds the bytes, and scans and temporary files keep their small buffers. It costs one more copy. |

These were reasoned, and only the last was built. To spare cached files that copy, the scheduler rests after 16 requests at the speed of memory, and starts again at the first slow read.
A task that waits gives up its core at once, and its heartbeats carry the time. It waits two seconds at most and then reads for itself, so requests that hang on a bad sector hold up no other file.

## Requests
`scripts/disk-requests` scans 12 million rows of 13 columns, uncached, on a loop device, and prints the kernel's counters. One run each. The later build also has [the new file format](page-encoding.md),
whose row groups are eight times as long; the two were not measured apart.

| | 7b34d893: MB | Requests | Mean KB | 46c3564a: MB | Requests | Mean KB |
|---|---|---|---|---|---|---|
| One column | 150 | 468 | 328 | 29 | 80 | 381 |
| Three columns | 293 | 1,525 | 197 | 86 | 151 | 589 |
| All columns | 365 | 639 | 585 | 345 | 502 | 705 |

**The mean stays under a megabyte.** It includes the small reads of each file's index and each row group's directory, and this device takes 128 pages of memory in a request,
so the kernel may cut one of ours into pieces of 512 KB. Those are adjacent, and cost a hard disk no seek. [Twelve machines](twelve-hard-disks.md) give the time on capped disks.

## Spilled exchanges
Each receiver takes a few kilobytes from every run of a spilled output. The first read in each 2 MB brought that window into the page cache, but only once. If it was gone when the next wave of receivers came,
every piece cost a seek. A slow read now has its window fetched again. On a simulated hard disk whose cache is emptied between five waves, 4,000 pieces took 72 seeks in place of 3,208 (`TempFileTest`). No real hard disk was measured.

## Several disks
- New files and temporary files go to the disks in turn, weighted by free space. If creating one fails, the next disk is tried.
- Every five seconds each folder is looked at, and must still be the same folder. After any error, or if a sync has been under way since the last check, it also writes and syncs a byte. A disk that fails it, or neither answers nor ends a sync for a minute, is given up until the worker restarts. A full one is not.
- The worker then registers again and reports its smaller inventory. That is how a worker with an old disk already rejoined, so the catalog and repair needed no change. Its running tasks are repeated.
- The last disk is never given up, so a worker with one behaves as before.
- Every folder has the lock and the catalog's identity, so any may be missing at a start. A file that is found on two disks keeps its newer replica.

Existing files are not moved to a disk that is added. Writes are not scheduled; the kernel already gathers them.
