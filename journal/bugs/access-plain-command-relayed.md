# Without TLS, another account could take over the session of stowage sql

**Scripts.** `access-plain-command-relayed`

**Found by.** [A review of the fixes about rights](access-review.md).

**How it showed.** A process of `nobody` on a stopped coordinator's port relayed the command's login, and created a superuser.

**Cause.** The commands logged in to whatever listened there.

**Fix.** Before they send anything to a local cluster without TLS, they look up who accepted the connection (`OwnAccountSocketFactory`). Unless that is root or the
owner of the secrets file, they go on to the next coordinator.

**Test.** The script, which stays in `scripts/bugs` and needs root.

**Cost.** Each connection of a command with `--dir` reads `/proc/net/tcp6`, which took up to 30 ms on a busy machine. `--url` is not checked, since it may name a tunnel.
