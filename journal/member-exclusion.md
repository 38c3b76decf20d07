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
Only with a witness's consent. So if B dies and a C that was excluded wakes, [A and C wait for B](bugs/raft-majority-waits-after-long-pause.md), although neither has restarted.

**No rule serves every case.** Suppose that A and C always go on without B, and that A can always restart beside a silent C. Let C be silent, and then cut B off instead. A and C confirm a write. C dies, A comes back on
its disk from before, and B's cut ends. B has seen only that C was silent and A was down for a while, so the two go on, and the write is lost. The histories differ in nothing but how long A must have been away.

| | Why not |
|---|---|
| A notes on its disk that it has ended the exclusion | The old disk lacks the note |
| Never exclude a silent member | A machine that is dead for days makes every restart an outage |
| Exclude it only in an orderly stop | The same for every crash |
| A lease by one clock | A wall clock can be set back, and a monotonic one stands still on a suspended machine, which is just when B seems dead |
| A lease of 20 seconds, by A's wall clock and B's monotonic one | Built, and undone before any release. [It lost a confirmed write](bugs/raft-wrong-clocks-lose-confirmed-write.md) when both were wrong. |
| **Consent alone, and waits** | |

The lease was a wrong choice. We took two wrong clocks for too unlikely, and wrote the exception into the manual. But P5 says that wrong clocks cost only time, and one event can make both wrong:
a host that suspends its virtual machines stops their monotonic clocks, and one that reverts a machine to a snapshot gives it an old disk and an old wall clock together.

What was kept of that work needs no clock for safety:

- A member whose replica does not run, as on a full disk, is excluded at once. It has lost its vote, and needs the others to rejoin anyway.
- A hung disk counts as silence.
- A member that stops in order first excludes those that do not answer. It will need the witnesses to rejoin anyway.
  That failed at first, because B then excluded the stopped A, and only the silent C could have ended that. So no exclusion is begun while a witness does not answer.

## When an exclusion begins
Clocks and refused connections decide only this, and safety does not rest on it. A does not conclude that C is dead. It makes its own statement true, by sending C no Raft message and accepting none, and B vouches
only once its log reaches A's. If a firewall refuses for a live C, then C can still commit with B, which then has those entries, but never with A alone. The simulation's members exclude others that are only cut off, or for no reason.
On real processes, `raft-majority-waits-after-rejecting-firewall` shows A and a live C confirming nothing.

Silence counts after a minute. With nine seconds, a crash could follow another machine's death sooner, but any cut of ten seconds that moved on to another member would stop a majority that runs.
Earlier releases went on in that case and waited in the first, so the longer time changes less. It was chosen, not tuned.

These cases wait for another member:

| Case | Script |
|---|---|
| A crashes before it has excluded C: the first history of this entry | `raft-restart-waits-for-member-on-bad-disk` |
| C wakes after over a minute, and B has died | `raft-majority-waits-after-long-pause` |
| C's port refuses connections although C runs, and B dies | `raft-majority-waits-after-rejecting-firewall` |
| Of five, A misses the return of the two that it excludes, and both witnesses die | `raft-three-of-five-wait-after-missed-return` |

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

The lease was simulated too. Cuts were silent, members also stopped in order, and in each run either wall clocks were set back or witnesses' monotonic clocks stood still, but never both. 3,000 seeds for each row:

| Variant | Seeds that broke a promise |
|---|---|
| The lease, with 6,754 rejoins that inherited an exclusion | 0 |
| A lease that has run out still counts | 369 |
| Only the monotonic clocks are asked | 141 |
| Only the wall clock is asked | 146 |
| A member does not wait for its lease to run out | 10 |

At first the second row had 1 of 10,000, because a cut link delivered half its messages late, and so told the witness what it had missed. Most of these cuts now lose everything, and last longer. That mode stays, without the clocks.
