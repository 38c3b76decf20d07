# Without TLS, a local process can take over a session (open)

**Scripts.** `access-loopback-session-relayed`

**How it showed.** A process on a stopped coordinator's port relays a client's login to another coordinator, and keeps the session.

**Cause.** Without TLS, nothing ties a SCRAM login to its connection. Only the client can tell that it reached the wrong listener: to the coordinator the relay looks like any proxy.

**Fix.** None yet for a local cluster without TLS; [with TLS, the commands are now safe](access-tls-command-relayed.md), and so is any client with `channel_binding=require`. Two ways were weighed, and neither was built:

- Offer TLS on loopback always, and print URLs with `channel_binding=require`. That protects those who use these URLs, but every driver then encrypts by default, and the
  clients that have no channel binding cannot use the URL.
- Refuse an unbound login from a socket of another account. That also refuses local poolers, tunnels and other users' clients.

**Test.** The script, which is marked as open.
