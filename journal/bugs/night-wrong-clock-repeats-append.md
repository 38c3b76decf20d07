# A wrong clock made the catalog forget a night

**Scripts.** `night-wrong-clock-repeats-append`

**Found by.** A model that reviewed the design.

**How it showed.** With one member down and the leader's clock two years ahead, an earlier night was forgotten. Run again, it appended twice.

**Cause.** A night's age was counted by `CatalogTime.millis`, which is only a guess.

**Fix.** A night has a lease of the new type `Expiry`, which is made from the latest possible time and compared with the earliest. Job keys and kept results use it too, and `ArchitectureTest` lists the classes that may read the guess at all. Nights are ordered by their leases, so one from the future holds up no other. A night that is still running no longer gives way when its user's records pass 1 GB: the newer one is refused.

**Test.** `NightExpiryTest`, with seeded wild clocks.

**Cost.** A night that ran beside a clock that was ahead is kept that much longer.
