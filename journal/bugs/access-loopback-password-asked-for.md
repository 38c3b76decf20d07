# While every node is down, a process on a coordinator's port can ask a client for its password

**Closed.** A local cluster now listens on [a Unix socket](../safe-defaults-of-nodes.md), whose URL `up` prints first. `SqlClientsTest` replaces the script. The TCP port is as described below, and the manual says so.

**Scripts.** `access-loopback-password-asked-for`

**Found by.** [A review of the fixes about rights](access-review.md).

**How it showed.** The whole cluster is down. A process on the coordinator's port asks for the password in the clear, and psycopg2 sends admin's.

**Cause.** The protocol lets the listener choose the way to log in.

**Attempt.** The ports are now guarded [by the other coordinators](access-loopback-session-relayed.md), and [by members and workers too](access-only-coordinator-unguarded.md). What is left is the time from the
death of the last node until `up`, which starts nothing if a port is taken.

**Why no fix is possible.** After `stowage down`, which stops every node, no code of Stowage runs: the exchange is between the client's library and the other process. That leaves three means, and none is ours.
- The port. Only a process can keep one bound, and none survives a reboot. One that outlived `down` would break its promise to stop everything, and keep the ports of deleted clusters.
  Ports below 1024 need root, and can be chosen with `--port`.
- The URL. `require_auth=scram-sha-256` makes libpq refuse, but before version 16 it rejects the URL itself, and the form of the URLs is part of the interface. Most users write their own.
- The client's settings: `channel_binding=require` with `up --tls`. Stowage's own commands never send a password.

PostgreSQL on a TCP port has the same hole, and gives the same advice.

**Test.** The script, which is expected to fail.
