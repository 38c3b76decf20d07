# The upgrade test with the real release before stopped at a guarded port

**Scripts.** None, since it takes the release before. `./stowage bench faults --upgrade-from` showed it.

**Found by.** [A review of the last fixes to the catalog](catalog-last-review.md), with `./stowage bench faults --upgrade-from`.

**How it showed.** The upgrade, the rollback and the second upgrade went well. After finalizing, the test starts a coordinator with the old release and expects the catalog to refuse it.
The old `up` stopped earlier, with "port ... is in use", and so did the test.

**Cause.** From version 5 the nodes of a local cluster [guard the coordinators' ports](access-loopback-session-relayed.md). The old release binds as another account would, and the kernel cannot let in one without the other.
A rollback before finalizing is not affected.

**Fix.** The test's step was wrong, since it no longer reached the catalog. It now starts that coordinator with `stowage node`, under its name, on its folder and address, but on another SQL port.
It expects the same refusal in the same time. docs/upgrades.md explains the old command's message.

**Test.** That run, and `RollingUpgradeTest`.
