# The PostgreSQL protocol

**In short.** We implement the server's half ourselves, with a thread for each session and blocking sockets.

**Problem.** Analysts have psql, JDBC and psycopg2, and no maintained Java library serves their protocol. So we wrote the server's
half, and took SCRAM's cryptography from `scram-common`, the library that pgJDBC itself uses. Only one design was built. The choices
below were reasoned and then tested; the alternatives were not measured.

## Threads
A virtual thread for each connection, with blocking sockets. A session's calls block anyway, so Netty would have needed the same
thread and a hand-over besides. Back-pressure then takes no code: a client that does not read blocks the write, and the next page
is not fetched. `PostgresWireProtocolTest` reads nothing of an endless result and sees the fetching stop.
A session now [moves to a platform thread](bugs/limits-coordinator-frozen.md) once it has logged in, since a virtual one is never preempted.

A blocked thread cannot see its client go, and a job may run for an hour. So a second virtual thread reads ahead into a bounded
`ClientMessageQueue`, and closes the session at the end of the stream. A client that has sent more than 256 KB ahead of a running statement is
noticed only when that statement ends.

## Results
Workers already write values as DataRow has them. The gateway finds each row's end and copies it into a 32 KB buffer, which is one
system call. Binary results, which pgJDBC asks for from a statement's sixth run on, are parsed back from that text. That is slower,
and keeps one format between the nodes.

Describe of a SELECT's portal starts the job, and takes the fields from its reply. pgJDBC describes nearly every portal, so
otherwise each query would be bound twice.

Statements are bound anew at every run, and `CREATE OR REPLACE` may change a result's types, while pgJDBC has stopped asking for
them and would read a DOUBLE's bits as a BIGINT. The gateway remembers what it last announced, and on a change raises the error on
which the driver prepares again.

## Clients that have not logged in
With one limit on all connections, anyone could lock users and cancellations out by connecting and saying nothing. So logins have
a limit of their own, and the oldest is closed to make room for the newest. Before the password no message may exceed 10 KB.

Fuzzing damages one byte of a well-framed exchange, 5,000 times, with random binary parameters of every type; and the framing and
the login 400 times. Any XX000 fails the test. A first run of 20,000 found nothing.

TLS came later ([tls.md](tls.md)), and so did the limits for each user ([client-limits.md](client-limits.md)).

## Not there
Binary COPY, and PostgreSQL's aborting of a transaction block after an error: each statement here is published on
its own.
