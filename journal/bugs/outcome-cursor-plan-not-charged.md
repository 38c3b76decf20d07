# An open result was not charged for its plan

**Scripts.** None; it was [a lead](storage-later-review.md).

**Found by.** [A review of the later fixes to storage and limits](storage-later-review.md), as a lead.

**How it showed.** 25 cursors of three words each, over a view with a literal of 900,000 characters or a list of 60,000 numbers, kept 25 MB and 45 MB of the coordinator's heap. No pool counted that.

**Cause.** A result keeps its stages, so that lost rows can be computed again. Their memory was charged only while the plan was made.

**Fix.** A result is charged a quarter of the most that making its plan took (`AttemptContext.inputBytes`). A short one is read at once and lets go of it, as before. If there is no room for both charges, that for planning gives way.

**Test.** `HostileClientTest.anOpenResultIsChargedForThePlanOfItsView`.

**Cost.** A user can keep fewer cursors with very large plans open. One always gets in.
