# Safe defaults of nodes

**Problem.** A review of cbe1aa43 found six caveats in the manual that each hid harm under default settings.

## A Unix socket for a local cluster
While every node is down, any account can listen on the coordinator's port and ask psql for the password ([the bug](bugs/access-loopback-password-asked-for.md)). No server can prevent that on TCP.
A socket in a folder of mode 700 cannot be taken over. It is in `sockets`, and not in the coordinator's own folder, because tools that copy or empty a node's folder stumble over a socket. `down` removes it for the same reason.
`status --json` keeps TCP in `urls`, since JDBC cannot use a socket. The socket still asks for the password: trusting the peer's account would be a second way to log in. A path of more than 102 bytes gets no socket.
A link from `/tmp` would lift that limit, but anybody can make a name there.

## Workers that share a kernel
Two containers on one host have two host names, and so counted as two copies. Linux shows both the same `boot_id`.

| Option | Outcome |
|---|---|
| Use the id as the machine's name | No change to the catalog, but `system.nodes` would show a random name that changes at each boot |
| `/etc/machine-id` | Containers have their own, or the image's |
| **Send the id beside the host's name, and let the catalog give one name to all workers with that id** | Chosen. It is atomic, and the names stay readable. |

Virtual machines that are resumed from one memory snapshot share the id too. They then count as one machine and refuse writes, which is the safe mistake. `--machine` mends it.

## Time zone rules
A task that is repeated on a worker with other rules could give other rows. The greeting between nodes now has the edition of the JDK's rules. Checking it in the catalog at registration was the alternative, but then
an edition would have to be stored, and changed by some command. Shipping our own rules would need a release for each edition.

## Credentials
The members encrypt a location's options before they log the command, and decrypt them in a reply, so the state machine and the coordinators know nothing of it. The hard part was the key of an existing cluster.
Its id is no secret, its password and its authority can change, and its secrets file may be read-only, with a copy on each machine. The key is therefore derived from the authority, which is the same on all, and is written
into the file by whatever rotates that. The migration carries the encrypted options, since a random nonce cannot be drawn in the state machine. The old log still has them in the clear, so each member replaces it by a snapshot once it has applied the migration.
Doing that only when the upgrade is finalized was tried first, and missed a catalog that is restored from an old backup.

## Logs
Removing quoted parts from messages would miss some, and mangle others. So a log line keeps an error's message only if its SQLSTATE is about nodes, disks or conflicts. An unforeseen exception is logged with its class
and stack alone. The client and `system.jobs`, which has rights of its own, keep the whole message.

## Five members
Three members stop if one is down and another restarts, since a member that starts must hear from both others ([rejoining](rejoin.md)). The sample configuration now lists five.
