# A rack that is cut off and returns

**Decision.** A worker that returns gets its former places in the copysets, and a connection that was cut is closed even if nobody waits on it.

## The problem
On 576 workers, cutting off a rack for a minute raised the 99th percentile from 4 to 30 s, and it stayed high for three minutes. We expected
the repair traffic to be the cause. It was not: the slow minutes were those after the rack had come back, and the links and cores were then
mostly idle. There were two causes, and looking for them showed two more defects.

## The catalog stood still
Each worker that rejoins without a place makes the catalog adjust the placement, inside its state machine. The adjustment compared every
member of every copyset with every worker, several times over. A small program that only calls it, for a rack of 40 in 600 workers, with the
compiler that catalog members use:

| On a busy machine | The rack leaves | Its 40 workers return, one by one |
|---|---|---|
| Before | 0.29 and 0.36 s | 27 and 32 s |
| The search is skipped where no worker has two places fewer | 0.03 s | 0.24 s |

Old and new members replay one log, so the placements must not change. They were the same in 2,400 random adjustments.

## Connections were still backing off
That could not be all, since 144 workers showed the same symptom, and there the adjustments cost a sixteenth as much each. Jobs hung for up to 41 s, with no
warning in any log, and all ended together, 102 to 105 s after the cut had begun. That is when TCP retransmits for the ninth time.

When the cut is noticed, tasks are cancelled, and with them their calls. The connections of those calls still held unacknowledged bytes, but
nobody waited on them, so they were not tested. After the link was back, new calls queued behind those bytes. Pings used another connection and
succeeded, so the worker was not given up either. Now a connection on which a call was withdrawn is pinged too, and closed after 20 s of silence.

`bench arrivals` at scale 4.3 and 1.6 jobs a second, on 36 one-core machines with four workers each and links of 100 Mbit/s. Three machines were cut
off from second 75 to second 135. One run each; the second also has the other changes on this page.

| 99th percentile, in seconds, of the jobs sent in | Minute 0 | 1: the cut | 2: the return | 3 |
|---|---|---|---|---|
| bb4ff64 | 9.7 | 11.9 | **40.9** | 5.4 |
| With the changes | 3.9 | 4.4 | **4.1** | 3.1 |

The first two columns say little. In the second run only a check, and no job, was running when the cut began. A job that is must wait six seconds
for the verdict.

## The rack was given other data
Workers lose their places after 20 s. Those that returned were treated as new, and 108 of the 120 places that they got were not the ones they had
had. At 70 TB that is 13 TB copied to machines that already held as much, all for an outage of a minute.

| Option | |
|---|---|
| Wait ten minutes before repairing, as Ceph and HDFS do | Not built. It only moves the threshold, and a machine that is really dead leaves files at two copies for longer. |
| Choose the places from the worker's inventory | Not built. The placement would then depend on every table's files. |
| Remember who took each place | Built first (339b7723), and used in the runs on this page. It works for one worker, but the first of a rack to return was also put into the copysets of the others. A small rack lost a third to four fifths of its places. |
| **Remember the placement from before the outage** | Built, as `FormerPlacement`, after the outside check had found that. |

## New members were given work before they had data
A worker became the first member of a copyset at once, and exchanges delivered rows to it. The files that those rows were to be joined with were still
on the other members. Each attempt now considers only the members that hold its input files. This was found by reading, and its gain was not measured.
