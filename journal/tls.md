# TLS

**In short.** Nodes use mutual TLS through BoringSSL with one shared certificate, and a challenge and response on loopback.

## The problem
A caller's first frame was the cluster's credential, in clear text. Anyone who listened on the port of a dead node was given it within
seconds, and could then fetch the catalog's backup. Clients had no encryption, and our own commands would have sent the password to a
listener that asked for it.

## Which TLS library
Netty's `SslHandler` can use the JDK's provider or BoringSSL. One process with a heap of 96 MB held both ends of 600 connections, and
then fetched 200 answers of 1 MB. Times are the CPU of the I/O threads at both ends together, in two runs on a busy machine (load 50
to 100). "C1" is the quick compiler alone, which catalog members, small workers and most coordinators run ([warm-up](warm-up.md)).

| | No TLS | BoringSSL | JDK |
|---|---|---|---|
| The first connection, with class loading, ms | 68-112 | 493-562 | 563-1,066 |
| Each later connection and its first call, C1, ms | 2.0, 2.5 | 5.4, 6.1 | 16.2, 18.2 |
| The same with both compilers | 2.3, 2.6 | 6.3, 5.8 | 11.5, 12.2 |
| Seconds for 1 GB, C1 | 3.3, 3.6 | 4.2, 5.0 | **89.8, 87.4** |
| The same with both compilers | 2.0, 2.7 | 2.8, 3.1 | 4.8, 5.2 |
| Heap for one end of a connection, KB | 2.8 | 4.5 | 9.2 |

The JDK's AES-GCM is fast only through intrinsics of the optimizing compiler, so it would hold a small worker to about 25 MB/s. That
settled it for BoringSSL, more than the handshakes that we had set out to compare. Netty falls back to the JDK where it has no native
library. A worker with 600 peers in both directions spends about 2 s on handshakes and 2 MB more heap. Resident memory grew by 1 to
28 KB for each end, with or without TLS, which is too noisy to tell the providers apart.

The gateway has blocking sockets, and `SSLSocket` would have brought the JDK's speed back. The library `tls-channel` drives
BoringSSL's engine over a blocking channel instead. Bouncy Castle only encodes certificates, and no worker loads it.

After a client's close_notify, that library's `write` returns 0 instead of failing, and the JDK's stream over it turned that into a
`RuntimeException` that ended the client's thread with a stack trace. It is now an `IOException`, as for any closed socket. The library
returns early only when the engine says CLOSED, so a slow reader or a key update cannot cause it; `ClientSocketTest` tries both.

## What it costs the night
`bench night --scale 2 --jobs 80 --seed 7 --workers 4 --worker-cores 2 --worker-memory 700m --planner blind`, with and without
`STOWAGE_TLS=true`, side by side so that both met the same load (70 to 130 on 32 cores). Each night moved 1.1 GB between workers.
CPU seconds are `core_pct` times 8 cores times `jobs_s`.

| | Without | With TLS | |
|---|---|---|---|
| Workers' CPU seconds, first pair | 71.8 | 74.6 | +3.9% |
| Second pair | 73.6 | 76.4 | +3.8% |

Jobs per hour differed by under 1% in both pairs, which on so busy a machine says little.

[On a quiet machine](earlier-runs-on-one-machine.md#encryption-and-the-network-work-on-loopback), at 5e6581a, the night at scale 1 with TLS did
1.18, 0.97 and 0.92 times the jobs an hour of the plain one, in three alternating pairs of 200 jobs. The median cost of 3% agrees with
the processor time above, but each run lasted five seconds, and the noise is larger than the cost.

## One certificate for all nodes
The interface has one file, copied to every machine. The authority's key is therefore everywhere, and a certificate for each node would
add no safety. So `init` issues one, and workers only parse it. A coordinator issues its own certificate for clients, because only it
knows its host names. Keeping the authority's key off the workers would need a way to enrol machines, which is not built.

Certificates are valid from 1970 to 9999. Backdating by a few days would have covered the skews that we test, but an expiry stops a
whole cluster at once, and protects nothing while the authority's key lies in the same file. Rotation is what revokes.

## Rotation
New keys travel in the file and not over the cluster's connections: one rotates because the old keys may be known. The three steps
(accept the new authority, present it, forget the old one) keep neighbouring steps compatible, and the middle one gives clients
time to get the new authority. Cross-signing would save one step and lose that pause.

Closing connections at a step would fail the calls on them, and a stage may run for an hour. So a caller puts new calls on a new
connection and closes the old one when it is empty, and a listener refuses new calls from a peer whose authority has gone.

## Loopback
Always encrypting would be the simplest, but a local cluster would pay the 4% and every process half a second. A challenge and response
is not enough either: a listener on a dead node's port can relay it to a live node, and then owns an open connection in clear text.
So the proofs cover the addresses of both ends of the socket. If the two nodes see different ones, they go on with TLS on the same
connection, which also keeps honest proxies working.

## A process with the wrong credentials counts as a node that is down
A refused credential used to be an error of its own, on which the catalog's client gave up at once. An intruder on one member's port
could have failed jobs with that. Now it is a connection failure and a warning in the log. The price is that a worker with the wrong
secrets waits and warns, where it used to exit.

## Clients
`sslmode=require` does not check the server, and `verify-full` needs a file on every client. SCRAM's channel binding needs neither, so
our own clients insist on it beyond loopback.

## What went wrong
The handler that holds writes back during the handshake flushed them before it left the pipeline. Flushing made the channel writable,
the frame writer wrote again from within, and those frames were held by a handler that was about to go. The existing test of many
messages at once hung on it. That test class now runs with and without TLS.
