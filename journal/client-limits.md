# Limits on clients

**In short.** A user's sessions may hold only as much memory as then remains free, and a cancellation works even if the client has
stopped reading.

## The problem
- One user could take all 2,000 sessions of a coordinator, and the administrator could not log in to stop it.
- A session could hold a message of 16 MB and 32 MB each of statements and portals. Nothing bounded their sum over sessions.
- A cancellation only interrupted a thread that was waiting for workers. A thread that was blocked writing to its client never saw it,
  so the snapshot stayed pinned and the workers kept the result. `CANCEL JOB` stopped watching a job when its delivery began.

One design was built for each. The alternatives below were reasoned about and not measured.

## Cancelling
Interrupting the blocked write would close the socket, and the client would then not know its job's outcome. Instead a cancellation
closes the result from another thread, as a client's leaving already did. The connection stays, and the client finds the error behind
the rows that were on their way.

With a result of 50 MB and a client that read nothing, the job was recorded as cancelled 41 to 77 ms after a cancel request and 34
to 49 ms after its timeout (three tries each, on a busy machine). That record is written after the workers have been told to drop
the result. `CANCEL JOB` may come through another coordinator, and is found by polling the catalog twice a second, instead of once
as before.

## Memory
A fixed share for each session would be 60 KB on a small coordinator, or would not bound the sum. One pool for all would let one user
starve the rest. So a user may hold as much as then remains free, the rule by which network switches share their buffers. It needs no
setting, and a lone user gets half.

A message's bytes are reserved before they are read. Without room the message is skipped and its statement fails with 53000, and
the connection stays open. Waiting for room could deadlock sessions that each hold some. Bytes alone do not measure a statement:
`SELECT $65535` has 13 and makes a list of 65,535 parameters, so parameters and statements are counted too.

An open result fetched the first pages of 16 parts ahead, 4 MB, and a session may have 64 results open. It now fetches 1 MB of first
pages, so small parts still arrive side by side, and reserves what it may hold.

200 sessions of one user that each sent most of a 15 MB message, 3 GB in all, left a coordinator at 890 MB of resident memory and
serving other users. Plans and rows of system tables [were added later](bugs/limits-planning-kills-coordinator.md). Not counted: about 100 KB for each open
connection.

## Logging in
The last hundredth of the sessions is for superusers. Connections that have not logged in already made way for newer ones, but a
fast flood could push a real login out before it finished. Now a connection is closed of the host that has the most. A flood from
the administrator's own host must still open 1,000 connections within one login to do that. Beside 1,500 idle connections and a
user at her limit of 500 sessions, `admin` logged in and ran a query in 0.19 s.
