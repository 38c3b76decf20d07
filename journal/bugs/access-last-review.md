# What an independent review of the last fixes tried and found

**Found and fixed.**
- [A superuser's table that was older than her right to its schema could still be exchanged](access-given-schema-exchanged.md), and names that he had given up himself stayed refused.
- [A folder called `_SUCCESS` kept a COPY from ever ending](access-folder-named-like-marker.md).
- [A simulation's test could hang after another](access-simulation-tests-hang.md).

**Found, and added to open scripts.**
- She can swap two of her schemas, so that admin's rows go to another table of his that she may read: [`access-shared-name-taken-first`](access-shared-name-taken-first.md).
- A product of stored sums from 1e22 on fails for a view's reader, although its owner gets the answer: [`sql-numeric-refusals-remain`](sql-numeric-refusals-remain.md). Her types must not depend on hidden rows. No fix was tried.

**Attacked on real clusters, and held.**
- Taken names: transactions, prepared statements, renames, and an exchange during a COPY, a job and an open transaction; a restored backup; a catalog of the last release, before and after finalizing.
  A superuser who has replaced her table is refused if he fills it from a temporary or new table of his, until he confirms its owner. No night was run by two users in turn.
- The guard of ports: SIGTERM and SIGKILL of the only coordinator, of all nodes, and of all but the workers; `up --only`; a second coordinator; a client with two hosts. All started, and connections were refused at once.
  No rolling upgrade was run, only one with all nodes down.
- Sixteen computed NUMERICs through a view, as its reader and as its owner. All but the product above agreed.
- Six statements with comments around a password, and six ways to store a file's long name. A plan that only writes to a temporary table is still shown to a reader of all jobs and tables, without its bounds.
- Paths: 28 URLs to read and 11 to write, with globs, links, loops, pipes, `/proc` and nested locations; forged markers; Iceberg names with `..`; very long paths. Nothing outside was read or changed.
- Logins and the job API: look-alike and reserved names, startup options, users without a password, hostile verifiers and bodies, tokens after a new password and after NOSUPERUSER, and the console's paths.
  Its pages were not opened in a browser.
- Backups under umask 0: a link at the file's name, damaged and cut files, and the session of a user who is newer than the backup.

**Only read.** Paths in S3, and the other uses of statistics outside the optimizer, in which no further leak was found.

**Changed tests.**
- `access-shared-name-taken-first` and `TakenNamesTest` are as strict. The three cases that left the script are in the test, with more kinds of statement. Of the older scripts `access-taken-name-still-replaced` and
  `access-insert-into-taken-name`, the test has each kind of job.
- `access-loopback-session-relayed` only gained rounds. It took 74 s at a load of 70, and the runner allows 900.
- `StaleLayoutSimulationTest` is stricter than seeds that rarely met the race: each seed fails unless the race happened, and the planted bug was caught by the same observer.
- `JobFaultToleranceTest` is stricter. Each worker verifies on one thread, and a report asks each holder at most once, so its rounds outlast a report that has begun to wait.
- `limits-cursors-keep-their-tables` only gained a check, and holds. `PlanRunnerFixture` now keeps what was written of a file and takes only its holders from the workers, which hides nothing.
