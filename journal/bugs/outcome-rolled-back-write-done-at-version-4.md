# Until the upgrade is finalized, system.jobs says `done` of a write that was rolled back

**Closed.** [No cluster runs at version 4 any more](../one-release-at-a-time.md), so the script is gone.

**Scripts.** `outcome-rolled-back-write-done-at-version-4`

**Found by.** A tester who ran this release at cluster version 4.

**How it showed.** After BEGIN, INSERT and ROLLBACK the INSERT stays `done`. The table is right, and the client knows of its ROLLBACK.

**Cause.** [The fix](outcome-rolled-back-write-stays-done.md) keeps a list of private writes in the catalog's state, which must be the same as that of the release before while a rollback to it is possible.

**Fix.** None before version 5. A coordinator could search the history for the COMMIT of each write that it lists, and ask of each transaction without one whether it is still open. That would burden every query of `system.jobs` for a state that ends with the upgrade, and was not built.

**Test.** The script, which is expected to fail.
