# Without TLS, a process on a stopped coordinator's port took over a session

**Scripts.** `access-loopback-session-relayed`

**Found by.** The author of [the list of promises](../promises-audit.md#where-the-documents-promise-less), as its weak spot W15.

**How it showed.** A process on a stopped coordinator's port relayed a client's login to another coordinator, and kept the session.

**Cause.** Without TLS, nothing ties a SCRAM login to its connection, and to a coordinator the relay looks like any proxy. Anybody could take the port.

**Fix.** A relay needs a coordinator that runs, so the coordinators of a local cluster guard each other's SQL and HTTP ports (`PortGuard`). Each binds them with SO_REUSEPORT and does not
listen. Linux shares such a port only within the account, so the port's own coordinator can come back, and meanwhile connections are refused as before. If somebody took a port while no coordinator ran, `up` starts nothing.
What a process can do [while the whole cluster is down](access-loopback-password-asked-for.md) stays open.

**Test.** The script, which was replaced: the old one waited until it could take the port, and now never can. The new one tries to, as another account and with every option of a socket, and restarts
each coordinator. The relay of `access-plain-command-relayed` and `access-tls-command-relayed` now binds the port as the cluster's own account may, so they check the commands as before.

**Cost.** Guarding begins at cluster version 5, since an older coordinator cannot start on a guarded port. Nodes started with
`stowage node` do not guard: beyond loopback every login has TLS.
