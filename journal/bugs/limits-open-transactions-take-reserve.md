# One user's open transactions could stop everybody's tables from growing

**Scripts.** None; it was a lead.

**Found by.** [A review of the fixes to limits](limits-review.md), from [a lead](limits-leads.md).

**How it showed.** A user who had filled her share of the catalog opened transactions that each copied one of her tables. They took what was left for
others, and the reserve. Other users' statements then failed with 53400, also a DROP in a transaction.

**Cause.** The copy that a job makes as it begins was checked against the whole catalog only, since the job might be a DROP.

**Fix.** In a nearly full catalog, no further copy is made of the objects of an owner whose copies already take a sixteenth of the capacity. The first
is always made, so that one large table can still be dropped in a transaction. One of more than a sixteenth can therefore still take others' room.

**Test.** `CatalogMemoryLimitTest.oneUsersOpenTransactionsLeaveOthersRoom`.
