# The end of a delivery slot was read as a zone

**Found by.** A model that tested files and feeds.

**How it showed.** `04.03.2026 08:00-12:00` became 20:00 in UTC.

**Cause.** Any `-hh:mm` after a time was an offset.

**Fix.** An offset that has the very form of its time, without a `T`, is a zone in doubt, so the column stays TEXT. Comparing the two times would miss a night's slot.

**Test.** `CsvWeakEvidenceTest.theEndOfASlotIsNoZone`

**Cost.** Instants such as `2026-03-04 08:00-05:00` need the type TIMESTAMPTZ declared.
