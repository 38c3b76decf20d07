# Checking that the catalog's members agree

**The invariant:** a member's state and a command's outcome follow from the log alone.

## The problem
On 493 machines the three members once had different states. The likely cause was that two unreleased builds had been swapped on stored data, but we could not show that there was no other.
The catalog's own tests compare a member with one that has just loaded its snapshot, but in one JVM, and they send no command of nights or roles.
The simulation has one state for all members, and its shims give every set and map the order of insertion. So it hides the very fault that was feared.

| Option | For | Against |
|---|---|---|
| Members compare digests while they run | It would also catch swapped builds | A snapshot's bytes depend on the order of maps, a digest of 95 MB takes seconds, and a false alarm would stop a sound catalog |
| Three states in the simulation | No files | One JVM, behind the same shims |
| A fuzzer of commands | Quick | Valid commands of nights and transactions need a coordinator, so it would mostly test refusals |
| **Record what any test's catalog applies, and replay it elsewhere** | Every fuzzer that has a catalog becomes a fuzzer of this | It sees only what tests send |

## What was built
`CommandRecorder` logs each command with its outcome, and the whole state after every eighth. `LogReplay` runs in another JVM, hours later if need be, with other identity hashes and another time zone.
One member there applies the whole log, and another restarts from its snapshot about every sixth command. Both must match the recording, whose member also served the reads.
The commands are applied once more with room for only 40 KB, so that they are refused and kept files are packed, and those logs are checked in the same way.
`MembersAgree` does that for a few test classes in every build, and `scripts/replay-catalogs` for any run.

## What it found
We replayed 395 logs with 38,760 commands, from the fuzzers of dated and mended nights and of rights, the tests of receipts, roles, the audit and transactions, and the simulated races over subpartitions.
The simulations of regrouping and mirrors followed. Every state holds the workers' digests. No outcome or state differed by hash order, time, reads or restarts.

- **One difference:** under a Turkish locale a refusal said `112.479 bytes`, and not `112,479`. A job's record keeps such a message. All JVMs now have one locale.
- Two planted bugs were each found in six of ten logs: a snapshot that loses the nights, and a list in the order of `Set.copyOf`.

**Not covered:** Raft's epochs, clocks in doubt, and tables of many thousand files, which the catalog's own tests have, in one JVM. Running members still do not compare their states, and two unreleased builds of one cluster version still open each other's data.
To try next: a running digest of outcomes, which is cheap and needs no order of maps, and which followers would send with their heartbeats.
