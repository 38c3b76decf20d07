# Cluster versions

**In short.** A version in the log, which the operator raises, keeps newer commands out until every node is upgraded.

## The problem
[Schemas](schemas.md) let one release read another's bytes. They do not say when a new command may be written. If one enters the log while
an old member runs, that member cannot apply it, and no node can be rolled back afterwards.

## The design
Each release works at a range of cluster versions, and the version in force is in the log. [docs/upgrades.md](../docs/upgrades.md) has
the rules. These choices were reasoned, and only the chosen side of each was built.

| Question | Chosen | Instead of |
|---|---|---|
| Who raises the version | The operator, with one command | The catalog, once the last node is upgraded. That would end the chance of a rollback just when the new release first carries the whole load. |
| How a command that needs a newer version is recognized (the *gate*) | An option on each new field of the schema, checked by the leader on the encoded command | A test in each feature's code. One forgotten test would stop every old member, and most additions are fields of old commands. |
| A member meets what it does not know | Its process ends, and its folder is left alone | Skipping the entry, which diverges. Or starting over, as after a write error: each try would cost the others an election. |
| What a connection checks | That the two ranges overlap | The version in force. Neither end may know it yet, and a node must reach the catalog to learn it. The catalog checks that at registration. |
| The members' own releases | Asked by the command that finalizes | Recorded in the log. A member has no registration, and a record could be out of date just as well. One that is rolled back in the gap stops. |

The gate visits every value of a command, but only while an upgrade is unfinished.

## What we got wrong
- Coordinators send arrivals in batches. One gated statement would have failed every job in its batch. We found this by reading, before any
  run. A batch that is refused is now sent again one by one.
- The option was first called `since`. Inside a message that has a field of that name, `protoc` takes it for the field.
- The handshake first made a cycle between two packages, which only `ArchitectureTest` noticed.

## Testing without a previous release
A test of upgrades needs two releases, and there is only one. Building a second from a patch in every run would take minutes, and
the patch would soon stop applying. So by default the harness holds this build back by one version: the node announces the older
range, and its parser treats every newer field as unknown. A leak in the gate therefore stops the old members, as it would in a
real upgrade. This cannot find a change that nobody marked. `--upgrade-from` takes another checkout, and can.

Version 2 is a real feature, the users' limits, so a client can try the gate. After every step the harness sends such a statement through
each coordinator, and it must fail until the upgrade is finalized. The recorded log of version 1 was written before that feature existed.

## Runs
On a busy machine, at scale 0.002, with two coordinators and three members. Each run upgrades every node, rolls it back, upgrades it
again, finalizes, and then starts one node of each role with the old release.

| | From the real build before the users' limits (3d34136) | Held back, between other faults |
|---|---|---|
| Option | `--upgrade-from` | `--upgrade --faults 17` |
| Workers; steps | 3; 28 | 4; 31, and one fault of each of 17 kinds |
| Jobs, all confirmed | 5,526 | 7,353 |
| Reads that failed with 58030, as they may when a worker is lost | 2 of 2,186 | 1 of 3,032 |
| Rules broken | None | None |

A step took 7 to 20 s, with nodes that start cold. The two builds are one commit apart, so the first run shows that the procedure works,
and little about releases that are months apart.

A member that is rolled back too late rejoins and votes for a few seconds, until its replay reaches the raised version. That is safe, since
Raft does not look inside entries, and it answers no client before it has applied them all. But it shows as `up` for that long.
