# The upgrade test knew only one of an old member's two refusals

**Scripts.** None, since it takes the release before.

**Found by.** The developers' run of `./stowage bench faults --seed 11 --upgrade-from` at 41dac5cf.

**How it showed.** Every promise about data held, but the run failed: "late_rollback of catalog-2 had no effect". The test had not seen the old release's refusal within 90 s.

**Cause.** The nodes' logs of that run were lost, and the same seed passed at 3cd12ced, so the cause is inferred. A member of 9b87dbd5 that meets version 5 in its log says "start it with a newer release".
One that has taken a snapshot since the finalization stops before that, at the snapshot's unknown fields. Both were shown on a real cluster. In both the process ends and leaves its folder as it is, as
[the documents say](../../docs/upgrades.md#for-operators), and it catches up with the new release. The test looked for the first message alone.

**Fix.** It also takes the second, word for word, within the same time.

**Test.** `RollingUpgradeDriverTest`.
