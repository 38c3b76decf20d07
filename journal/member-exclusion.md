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

## When to exclude
An exclusion ends only with a witness's consent. If B dies and C then returns, A and C wait for B, where they could go on before.
For a C that has stopped this costs nothing, since it would need B to rejoin anyway. So a refused connection counts at once. A silent C may be paused, and could vote
at once on its return; but a dead machine is silent too. No rule serves both. We chose a minute, since a machine that stays dead is likelier than a long cut that ends during a second outage.
A link that is cut by a firewall that rejects counts at once, and so pays that cost.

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
