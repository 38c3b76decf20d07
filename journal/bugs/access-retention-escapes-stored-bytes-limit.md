# A retention kept any multiple of `max_stored_bytes`

**Scripts.** `access-retention-escapes-stored-bytes-limit`

**Found by.** A model that tested rights.

**How it showed.** Replacing a table before SET RETENTION, or changing its layout after it, kept several times the limit.

**Cause.** SET RETENTION checked no limit, and a new layout counted as no growth.

**Fix.** `RetentionLimits` checks what a new retention keeps, at the statement and again at COMMIT. A new layout counts in full while the old one is retained.

**Cost.** SET RETENTION and a change of layout can fail with 53400.

**Test.** `HistoryFollowsTableTest.aRetentionKeepsNoMoreThanTheLimit`, and `commitChecksARetentionAgain`.
