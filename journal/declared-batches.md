# A client declares its batch, and the server does not guess

## The problem
Under autocommit, a batch of 101 rows and a batch of 100 followed by another program's write are the same bytes. A [table of drivers' page sizes](key-claims.md#where-a-batch-ends) chose between them.
The repeat of a plain loop of 10 rows stored 19, and the write after a whole page was acknowledged and skipped. A model that reviewed job keys found both.

## The options
All were reasoned.

| Option | Why not |
|---|---|
| More page sizes | Each one turns rows that are stored twice into writes that are skipped. |
| Number parts only when declared | The refusal advises declaring the batch. If the first sending had recorded no parts, that advice would store them twice. |
| Refuse every like write after a repeat | A program that lost its connection at the keyed write could never send its next one. |
| **Number like writes always. Undeclared, run one whose part has no job, and refuse one whose part has** | Chosen. Both programs want the first to run, so only the second is a guess. |

A write is like a batch's if it has the kind and table of an earlier part. JDBC may also cut a list of any statements, so any write without parameters may follow several such before one Sync.

A declared part keeps its number until it has an outcome. Otherwise a refusal and its retry would use two numbers, and a repeat without the refusal would store the row again under the first.

## The cost
An undeclared part asks the catalog whether it has a job, and every part uses one of `max_job_keys`. A connection that sends 500,000 like writes in a day after one key, with nothing between them, is refused (53000) until it resets the key.
An undeclared loop that takes turns between tables, or has queries between its writes, is covered only up to the first of those.

## Tests
`ResentBatchTest` has pgJDBC and psqlODBC. `outcome-batch-sent-again` has psycopg2, psycopg and asyncpg. It replaces `outcome-key-covers-first-page`, `outcome-write-after-full-page-skipped`
and `outcome-later-write-taken-for-part`, which asked for opposite meanings of the same bytes.
