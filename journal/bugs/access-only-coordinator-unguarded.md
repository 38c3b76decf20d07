# While the only coordinator was down, a process on its port could ask for passwords

**Scripts.** `access-loopback-session-relayed`; part of `access-loopback-password-asked-for`.

**Found by.** Not recorded.

**How it showed.** A local cluster has one coordinator by default. When that was killed, another account could listen on its ports although all other nodes ran, and clients that reconnected sent it their password on request.

**Cause.** Only coordinators [guarded each other's ports](access-loopback-session-relayed.md).

**Fix.** Every node of a local cluster has a `PortGuard`. Members know the cluster's version from their log, and workers from their heartbeats.

**Test.** The script has two more rounds, in which only the member or only the workers survive. Its other rounds check what they did before.

**Cost.** Each node holds two idle sockets for each coordinator. A node that was started since the last coordinator died guards only if it is a member, since a worker has had no heartbeat.
