# A night waited for ever for a frozen coordinator

**Found by.** A model that tested nights.

**How it showed.** Another coordinator had finished the job within seconds, but the command never went on.

**Cause.** The connection had no timeout, and a frozen process's kernel answers keepalives.

**Fix.** `CoordinatorWatchdog` asks each coordinator on the side whether it offers TLS, every 20 s. After two questions without an answer it breaks that coordinator's connections, and their jobs are sent again under their keys. A timeout would have ended long queries and branches.

**Test.** `FrozenCoordinatorNightTest`

**Cost.** A coordinator that pauses for over 40 s loses the night's open queries and branches, which start again. One that shares its address with others behind a load balancer is not noticed.
