# `read_postgres` computed the source's views in UTC

**Found by.** A model that tested the feeds.

**How it showed.** In a database in Berlin, a view by `at::date` had other days than it has there.

**Cause.** Each connection set the zone to UTC for the spelling of values. Without that, the driver would have sent the node's.

**Fix.** The source chooses the zone, as it does for psql, and all readers get that. They also get the order of day and month of the database or the user, which the driver overrode too. See [the design](../postgres-source.md#one-moment).

**Test.** `PostgresMomentTest`.
