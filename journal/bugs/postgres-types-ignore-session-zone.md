# `types` of `read_postgres` ignored the session's zone

**Found by.** A model that tested the feeds.

**How it showed.** A TIMESTAMP became an instant of UTC, and an instant got its day in UTC, unlike from a Parquet file.

**Cause.** The source's text was parsed as the declared type, without a zone.

**Fix.** It is parsed in the session's zone, and an instant is parsed as one and then cast.

**Test.** `PostgresMomentTest`.
