# A local process that holds a stopped coordinator's port can ask a client for its password, and clients with their default settings send it

**Scripts.** `access-loopback-password-asked-for`

**How it showed.** The whole cluster is down. A process on the coordinator's port asks for the password in the clear, and psycopg2 sends admin's.

**Cause.** The protocol lets the listener choose the way to log in. No node takes part, so only the client can refuse.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
