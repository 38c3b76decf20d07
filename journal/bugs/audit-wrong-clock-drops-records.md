# A wrong clock dropped new records from the audit

**Scripts.** `audit-wrong-clock-drops-records`

**Found by.** A model that reviewed the design.

**How it showed.** With one member down and the leader's clock two years behind, reads vanished from `system.audit` as soon as they were archived.

**Cause.** A record was dated by the leader's guess, and days were dropped by that date. Besides, one record that was dated in the future kept later ones from being archived.

**Fix.** If a record may be from a later day than its date, the log notes an `Expiry` for that date, and the day is dropped only once that has passed. Dating records by the latest possible time would have been shorter, but then a follower's wrong clock would misdate them too. A block is dated by a time that has surely passed.

**Test.** `AuditExpiryTest`, with seeded wild clocks.

**Cost.** The true records of such a day are kept longer.
