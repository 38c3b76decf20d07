# Without TLS, a local process can take over a session (open)

**Scripts.** `access-loopback-session-relayed`, `access-loopback-password-asked-for`

**How it showed.** A process on a stopped coordinator's port relays a client's login to another coordinator, and keeps the session.

**Cause.** Without TLS, nothing ties a SCRAM login to its connection. Only the client can tell that it reached the wrong listener: to the coordinator the relay looks like any proxy.

**Fix.** None yet for a local cluster without TLS; [with TLS, the commands are now safe](access-tls-command-relayed.md), and so is any client with `channel_binding=require`. Two ways were weighed, and neither was built:

- Offer TLS on loopback always, and print URLs with `channel_binding=require`. That protects those who use these URLs, but every driver then encrypts by default, and the
  clients that have no channel binding cannot use the URL.
- Refuse an unbound login from a socket of another account. That also refuses local poolers, tunnels and other users' clients.

A second attempt [made the commands safe without TLS too](access-plain-command-relayed.md). For other clients it showed that nothing in a node can help: with the whole
cluster down, the listener simply asks for the password in the clear, and libpq sends it. So coordinators that watched or reserved each other's ports would close
only one way in. What does work is in the client's settings, or a port below 1024, which only root can listen on.

**Test.** The two scripts, which are marked as open.
