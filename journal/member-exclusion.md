# Restarting while another member is down

**In short.** Members promise each other in memory to commit nothing with an absent one. Each can then restart without it, on any disk.

## The problem
[Rejoining](rejoin.md) needed all of three members, so [a restart beside a dead machine](bugs/raft-restarted-member-waits-for-absent-one.md) stopped the cluster.

Without preparation that cannot be helped. B sees the same in two histories: C has died and A has restarted; or B was cut off, A and C went on, C died, and A came back on the disk that it had when the cut began.
In the second, going on loses writes. So the second history has to be made impossible while A still runs.

## Options
Only the last was built.

| | Why not |
|---|---|
| Trust the restarted member's disk if the other one has run throughout | The second history |
| Trust it if the machine has not rebooted | An operator can put an old folder back |
| B concludes from a refused connection that C is dead | A firewall refuses connections too, and safety would rest on that |
| Take C out of the group with Raft's own change of members | It is stored, so old disks disagree about who the members are |
| **A stops talking to C, and B becomes a witness of that** | |

`ExclusionProtocol` has the steps.

## When an exclusion ends
At first it ended only with a witness's consent, and silence counted after a minute. That was a wrong choice: if B died and a paused C woke, [A and C waited for B](bugs/raft-majority-waits-after-long-pause.md), although neither had restarted.

**No rule serves every case.** Suppose that A and C always go on without B, and that A can always restart beside a silent C. Let C be silent, and then cut B off instead. A and C confirm a write. C dies, A comes back on
its disk from before, and B's cut ends. B has seen only that C was silent and A was down for a while, so the two go on, and the write is lost. The histories differ in nothing but how long A must have been away.

| | Why not |
|---|---|
| A notes on its disk that it has ended the exclusion | The old disk lacks the note |
| Never exclude a silent member | A machine that is dead for days makes every restart an outage |
| Exclude it only in an orderly stop | The same for every crash |
| A lease by one clock | A wall clock can be set back, and a monotonic one stands still on a suspended machine, which is just when B seems dead |
| **A lease by both** | |

A renews its promise for 20 seconds at a time, and is free once it has not. B vouches only for an incarnation that began in time, by A's wall clock and also by B's monotonic clock (`ExclusionLease`).
What counts is when it began, so a long log does no harm. Losing a write takes an old or empty disk, a silent member and two machines' wrong clocks, all at once. With good disks, no clock matters.

The 20 seconds are both the time for a restart and the longest wait of A and C. They were chosen, not tuned. An orderly stop makes the exclusion last, so a reboot may take any time.

Of three members, the exclusion of a stopped C lasts too, since C cannot rejoin without A and B. Assuming the same of five was [a mistake](bugs/raft-three-of-five-wait-after-missed-return.md), so there it is a lease.

These cases still wait for the third member:

| Case | Why |
|---|---|
| A crashes beside a silent C, and stays down for longer | The history above |
| A crashes before it has excluded C | The first history of this entry. Excluding sooner than after nine seconds would make every short pause cost a lease. |
| C's port refuses connections although C runs, and B dies | It looks like a stopped C, whose exclusion lasts. A lease there would limit every restart beside a stopped member to 20 seconds, which is far commoner. |

## Simulation
10,000 seeds for each row, with three and five members, which also suspect members that are only cut off, or for no reason.

| Variant | Seeds that broke a promise |
|---|---|
| As built, with 12,704 rejoins that inherited an exclusion | 0 |
| Messages of excluded members are let through | 5 |
| A restarted member forgets its exclusion | 13 |
| A witness does not wait for the log | 8 |
| A witness accepts an announcement of another term | 2 |
| A member ends its exclusion without a witness's consent | 723 |

With the earlier faults alone, the second row had 0 of 3,000. It took a fault that leaves a member first with the witnesses, then with the excluded, and then restarts it.
The small counts say that this is weak evidence about rare schedules.

With leases, cuts are silent, members also stop in order, and in each run either wall clocks are set back or witnesses' monotonic clocks stand still. 3,000 seeds for each row:

| Variant | Seeds that broke a promise |
|---|---|
| As built, with 6,754 rejoins that inherited an exclusion | 0 |
| A lease that has run out still counts | 369 |
| Only the monotonic clocks are asked | 141 |
| Only the wall clock is asked | 146 |
| A member does not wait for its lease to run out | 10 |

At first the second row had 1 of 10,000, because a cut link delivered half its messages late, and so told the witness what it had missed. Most of these cuts now lose everything, and last longer.
