# The console and the job API

Operators had nothing to look at, and schedulers could submit jobs only through a PostgreSQL driver. A second way in is also a second
way around rights and limits, so the aim was to add as little as possible that decides anything. All choices here are reasoned; none was
measured. [docs/console.md](../docs/console.md) describes the result, and [job-visibility.md](job-visibility.md) its plans and progress.

## The console has no endpoints of its own
It sends SQL to the job API, and each job there is a `ClientSession` in the SQL server's own registry and pool of memory. Endpoints that
read the catalog directly would be cheaper, but each would have to repeat the rules for who sees which job and table.

The night's sums were first computed with GROUP BY. Then a test's endless job kept a small query waiting for a core for five minutes,
and an aggregate over a system table needs a core too. So the console could have stalled just when somebody wanted its cancel button.
Its queries now only filter, sort and limit, which the coordinator does by itself, and the browser adds up a row for each job.
A page waits five times as long as it took to read
before it reads again.

## Netty, on the port that exists
| Option | Why not, or why |
|---|---|
| The JDK's server, which answers health checks | It is either HTTP or HTTPS. Health checks and scrapers use plain HTTP, so the console would need a second port. |
| Jetty or Javalin | A second network stack in each coordinator, and a second way to load and rotate the certificate |
| **Netty's HTTP codec** | Netty and the certificate's `SslContext` are there already. A connection's first byte says whether it is TLS. |

Workers and catalog members keep the JDK's server. uPlot draws the charts: it is one small file, and needs neither inline styles nor `eval`.

## Tokens instead of cookies
A cookie is sent by the browser itself, and so needs a defence against forged requests. A token in a header does not. It is signed and
not stored, so there is no table of logins to bound. It includes a digest of the user's verifier, so changing the password ends it.

We had assumed that failed SQL logins were slowed, and that HTTP could share that. They are not. SCRAM makes the client do the
hashing, whereas Basic authentication makes the server do it. So HTTP has a queue of its own with a pause after each failure, and refuses
a verifier with a huge number of iterations, which any user could otherwise set to keep a core busy.

## Handles instead of job ids
A job's id exists only once the catalog has recorded it, and reads of system tables have none. So the API names a statement by a random
handle at one coordinator, and the job's key is what survives a failure, as in SQL. The id is returned too, once there is one. Rows are pulled from the workers a page at a time.
Only the latest page is kept, so that a lost answer can be asked for again.
