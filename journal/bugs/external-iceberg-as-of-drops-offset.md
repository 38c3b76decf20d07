# `as_of` dropped the offset of a time

**Scripts.** `external-iceberg-as-of-drops-offset`

**Found by.** The review before the fixes began.

**How it showed.** A time with `+02:00`, or any TIMESTAMPTZ in a session that is not in UTC, chose a snapshot two hours too late.

**Cause.** The text was parsed as a TIMESTAMP.

**Fix.** It is parsed as an instant, in UTC if it has no offset.

**Test.** `IcebergReadTest.aTimeKeepsItsOffset`
