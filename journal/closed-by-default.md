# A new cluster starts closed, and each user gets a schema

## The problem
While everybody could create in `public`, [a user who took a name first received what others sent to it](bugs/access-shared-name-taken-first.md). Every attack that was left was, statement for
statement, something that honest users do. PostgreSQL 15 closed `public` for the same reason. But there a new user's first CREATE TABLE fails, which we did not want.

## The decisions
All were reasoned.

**Who gets a schema.** Every new user could get one. But in an upgraded cluster her tables would then stop landing in `public`, where that cluster's scripts look for them. So CREATE USER
makes one only while `public` is closed. One GRANT brings the whole former behaviour back.

**Whose search path has `"$user"`.**

| Option | Why not |
|---|---|
| Everybody's, as in PostgreSQL | An old cluster with a schema named after a user would change what her names mean. Every session would also pay for a lookup. |
| Of those who may not create in `public` | A GRANT would make a user's own tables vanish from her path. |
| **Of those who were given a schema,** which their record says | Chosen. |

**Scripts from the former manual** follow CREATE USER with `CREATE SCHEMA ann AUTHORIZATION ann`. That succeeds for the schema that she has just got. DROP USER takes it away while it is empty.

**CREATE OR REPLACE** went to the first schema of the path. With a private schema there, a nightly job that replaces a shared table would have made a private one, and left every other reader with
yesterday's rows and no error. It now replaces what the name means, or fails. Views first followed that rule under every path, until `RandomNightsTest` showed that PostgreSQL, which has
OR REPLACE for them, does otherwise. They now follow it only where the first schema is the private one.

**Claimed names stay.** The plan was to delete the marks on names that ordinary users took, and the checks that keep a superuser from filling such a table. But an upgraded cluster stays open until
somebody closes it, and deleting them would reopen [three fixed holes](bugs/access-superuser-fills-exchanged-table.md) there. One of them, a schema's owner exchanging a table, needs no open
`public` at all.

## The cost
A statement of a user with a schema asks the catalog what its names mean, which is one read beside the one read and two writes of a small job, and is parsed a second time. Her session reads her record once.
The session could guess the meanings and have the catalog verify them with the tables; that was not built.

`stowage run` counts an unqualified name as a table in each schema of the path. With two schemas as the default, a file that read `a` before a later file created it no longer waited: the same
statement seemed to overwrite `public.a`, which the reader had to see first. Such a reader now waits under both names.
