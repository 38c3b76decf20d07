# Roles and default privileges

**Problem.** Granting one schema of 2,735 tables failed at the 37th user, on the limit of 100,000 grants. A table that was dropped and made again lost its readers.
Once `GRANT ... ON ALL TABLES IN SCHEMA public` stopped covering later tables, users also needed PostgreSQL's way to say that.

**Invariant.** Every statement is allowed or refused as in PostgreSQL 15, and a lost membership ends access at once.
`RightsAgreeWithPostgresTest` sends random histories to both systems. `RolesTest` has what PostgreSQL lacks: job keys, history, pools and limits.

| Question | Choice | What lost, and why |
|---|---|---|
| Who is a session after SET ROLE? | Its login, with the role's name beside it | Being the role would have needed no change wherever an owner is named. But a team's members would then share job keys, `system.jobs` would not say who ran a job, and a place that was overlooked would outlive a revoked membership. As it is, such a place gives at most the login's own rights. |
| Where are memberships stored? | In the member's record | A registry of their own needs its own part in snapshots, backups and listings. The price is that a change copies the map of users, of at most 10,000. |
| When are they followed? | At each check, by a search from the user | A cache needs invalidation, and a search visits only the user's few roles. A first version also allocated a set for users without any, and a test of the catalog's allocation failed by 0.3%. |
| PostgreSQL 15 or 16? | 15: INHERIT belongs to the member | In 16 it belongs to each membership. The rest of the SQL is compared with 15. |
| Which open results end with a membership? | All of that user's | Checking a cursor's tables again by name is fooled by renames, and by id needs a further call for every query. A revocation is rare, and the query can be sent again. Each user keeps the number of the last job that took a role, which is compared with the cursor's job. So is that of the owners of its views, whom Begin notes in the job. |
| Is a membership dated, as a grant is for history? | No | A member can SET ROLE, and read whatever the role may. |

**Wrong guess.** The kept rows of a dropped table were first compared with the table's version, in the belief that versions and jobs are numbered together. They are not, and a test showed the leak.

**What a tester found.** A member could SET ROLE, give the role a password and log in as it after a REVOKE. PostgreSQL allows that statement too, but its roles start as NOLOGIN.
Three system tables went by the login's rights under SET ROLE, and the job API gave its latest page again after a REVOKE. All are fixed.
A cursor that also read a system table outlived a membership, since its job is unlisted and so gave no number to compare. The test of the audit found that.

## Logins from a directory
All of this was reasoned. `DirectoryLoginTest` runs it against Debian's slapd.

| Question | Choice | What lost, and why |
|---|---|---|
| Which names does the directory judge? | Unknown ones, and users that are marked as its own | Every name without a password would let a person called `finance` log in as that team. |
| How are groups found? | One search at each login, before the user's bind | A periodic job would end access sooner, but needs a rule for a directory that is down, and a search for every user. |
| How are guesses slowed? | By a limiter of its own | An address has one password checked at a time, so with one limiter `admin` would wait behind each login that waits for a slow directory. |
| Which library? | UnboundID's, which is under the Apache license | The JDK's own takes its trusted authorities for `ldaps` only through a class name. |

**Wrong guess.** The library's timeouts for connecting and for answers were trusted. With a paused server the TLS handshake waited for ever, so each socket is now closed after five seconds.

The method of authentication tells a stranger whether a name is a local user's.

## At the size of a firm
2,000 random histories of 80 statements agreed with PostgreSQL.

With 3,000 users in three of 100 teams each, 20,000 tables and 60,000 grants, this is the catalog's processor time for a job that reads four tables. It was measured in one process, on a busy machine, as the last of four rounds of 400 jobs.

| Job | Superuser | Direct grants | Through teams |
|---|---|---|---|
| A query | 0.58 ms | 0.77 ms | 0.87 ms |
| CREATE OR REPLACE TABLE | 2.96 ms | 3.27 ms | 3.42 ms |

On real processes (`scripts/teams-check/scale.py`) a member's job first took 3 to 4 ms more than the admin's 38 ms. She also had her own schema on the search path, which costs a call to resolve names. With the same path for both, her median was 39.7 ms and his 40.5, and the catalog spent 0.5 ms more on her job.

## What is left
- `information_schema` has no `applicable_roles` or `enabled_roles`.
- The limit on grants is not checked when default privileges add to them. The limit on the catalog's memory is.
