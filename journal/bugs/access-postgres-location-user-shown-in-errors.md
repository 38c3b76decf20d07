# An error of PostgreSQL showed a location's `user`

**Found by.** A model that tested the feeds.

**How it showed.** A refused login named the account, to any user of the location and in `system.jobs`.

**Cause.** The server's message was passed on as it was.

**Fix.** The values of the options are masked in it, and the driver's exception is not kept as the cause.

**Test.** `PostgresMomentTest`.
