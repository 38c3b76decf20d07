# With TLS on, a local process could still take over the session of stowage sql

**Scripts.** `access-tls-command-relayed`

**Found by.** The author of [the list of promises](../promises-audit.md#where-the-documents-promise-less), as its weak spot W15.

**How it showed.** A process on a stopped coordinator's port declined TLS to the command, relayed its login over TLS to another coordinator, and created a superuser.

**Cause.** On loopback the commands required neither TLS nor channel binding, even if the cluster had TLS.

**Fix.** `LocalClusterFolder.urlsForCommands` requires both once the cluster has TLS.

**Test.** The script, which stays in `scripts/bugs`.
