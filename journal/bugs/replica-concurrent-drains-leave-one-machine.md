# Two drains at the same time could leave only one machine

**Scripts.** `replica-concurrent-drains-leave-one-machine`

**Found by.** A tester of the operator's commands.

**How it showed.** Of three workers, two were drained while the catalog paused for a moment. Both commands were accepted, and no write could be published until one was undone.

**Cause.** Each command checked the topology in its own process, and the catalog checked nothing.

**Fix.** The command asks the catalog to make the same check as it applies the drain. The simulation still drains unchecked, also when few workers are up.

**Test.** `ReplicaTrackerTest.aDrainThatWouldLeaveOneMachineIsRefused`, which fails without the fix. The script held, and was removed.

**Cost.** Format: `Drain.checked`, in version 5. Until then only the command checks, as before.
