# What an independent review of the later fixes tried and found

**Refusals of honest work.** The rule for taken names [refused users who share, and a superuser who repeats a night](access-teamwork-refused.md). It was narrowed, and [what that leaves open](access-shared-name-taken-first.md) has a script.
Grantees [lost layouts whose source they may read](access-grantee-loses-layout.md), and [some URLs no longer parsed](access-url-from-parts-refused.md). Both are fixed.

**Attacked, on real clusters.**
- The guard of ports: a second and a third coordinator added, `up --only`, SIGKILL and SIGTERM of one and of all, a restart beside a paused coordinator, `down` and `up`, and a client with several hosts. Every node
  started, and the client failed over at once. But [an added coordinator was not guarded](access-added-coordinator-unguarded.md), which is fixed.
- A rolling upgrade from the last release, a rollback, another upgrade and finalizing, with a superuser's CREATEs of a user's objects before and after each. Both releases replayed each other's log to the same
  owner and rows. The marks on names and bounds are set only at cluster version 5, so nothing is refused on account of an older log.
- The job API: other users' handles and keys, forged tokens, a token and a handle of a dropped user, settings that name another user, every system table, paths outside the console, and passwords in failing statements. All held.
  The console's pages were not opened in a browser.
- [A schema's owner could drop it and make a superuser's tables anew](access-superuser-fills-exchanged-table.md), which is fixed. [A writer can probe bounds](access-writer-probes-bounds.md), which is open.

**Attacked, in a unit test.** Eighteen ways to hand on borrowed bounds, among them open range layouts, MERGE, renames, temporary tables, SET and ADD LAYOUT, and a view that only picks columns. All held, and are kept as
`HiddenRowsTest.noOtherWayOfMakingATableHandsOnBounds`.

**Only read.** The salt of a password's fingerprint, the bounds of stored joins and the sampling below filters. Nothing was found. The export's link was not examined.

**Changed tests.**
- `TablePrivilegesTest.rightsOutliveAReplacementButNotADrop` had been changed to get round a new refusal of what docs/sql.md promised. It is restored.
- `HiddenRowsTest.boundsTakeUsageOfTheSchemaToo` is as strict: its old table's bounds are now hidden for another reason, and the new one tests USAGE alone.
- `TakenNamesTest` was stricter, but expected the refusals above. Its case of a view is back, [in the test and in the open script](access-shared-name-taken-first.md).
- `access-loopback-session-relayed` is as strict, since no relay is possible without the port. `_relay.py` takes the port in another way, and its two scripts check the same.
