# A member that was started with the old release made jobs fail, and left two of them queued for good

**Scripts.** None, since it takes the release before. `./stowage bench faults --upgrade-from` showed it.

**Found by.** [A review of the last fixes to the catalog](catalog-last-review.md), with `./stowage bench faults --upgrade-from`.

**How it showed.** After the upgrade was finalized, a member was restarted with the old release. Two keyed jobs got 08P01, "a CatalogRequest has fields that this release does not know". `system.jobs` then had them as queued, nobody ran them, and their repeats hung.

**Cause.** Until that member reads its log and ends, it refuses the new requests. Coordinators took its refusal for the catalog's definite answer, although their earlier try, which the restart had cut off, had been applied.

**Fix.** The client takes such a member for one that cannot answer, and tries the others.

**Test.** `CatalogServerTest.aMemberOfAReleaseThatIsTooOldDoesNotAnswerForTheCatalog`.

**Cost.** A request that no member knows, such as `catalog release` on a cluster of the old release, fails only after the client's timeout.
