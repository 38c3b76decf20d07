# Objects have lasting ids

## The problem
An object's key was its name. RENAME was therefore a copy and a drop, and whatever held the old name had to be made to follow: each view, other sessions' temporary views, and the views
in open transactions, for which every copy remembered an `Ancestor`. What could not follow was a conflict. An OID was a hash of the name. A table's history, and a placement that belongs to a
table, could not have been built on that.

## The design
`ObjectDirectory` maps each name to an id. Tables, definitions, owners and grants are stored under the id. A transaction's copy has the same id in another workspace, so a view that holds an
id finds the copy within that transaction, and the published object elsewhere. `ViewResolver` puts the present names into a view whenever it is read, so the planner did not change.

| Question | Choice | What lost, and why |
|---|---|---|
| Where do ids come from? | A counter of their own | The catalog's sequence jumps far ahead at a restore, and an OID has 31 bits. The counter skips an id whose OID is still in use. |
| Does a running write follow its table through a rename? | No. It goes to what its name means at the commit, and starts again if that is another table. | In `RENAME t TO archived; RENAME fresh TO t`, a following INSERT would land in a table that was read as complete after the rename. |
| How does a view know a column? | `ColumnIds`: its first name, and the count of changes before it | The ids in files start again with CREATE OR REPLACE, through which views go by name. A list of all renames would grow without bound. |
| Does a transaction hold names or ids? | Both. It takes names over, and each means an id or nothing. | Conflicts are about names: two transactions that create `t` have no id in common. |
| What does ALTER SCHEMA RENAME change? | The name of each member | A name of (schema id, local name) would change one entry, but every query and message spells names whole. |

The current version of a table carries its name for the planner, so RENAME relabels it. No version, file or view changes.

## Old logs
The log holds commands, and a rename took numbers from the sequence that later name files. So replay needs the old algorithm exactly. Emulating it with ids was rejected unread: version 4
and version 5 differ in which views follow. Freezing a copy of the whole package would have doubled 2,500 lines. Instead an object without an id is stored under its name, the checks are
shared, and the seven steps that differ are behind `ObjectTracking`, whose old side is `catalog.replay.TrackingByName`. The migration numbers objects in the order of their names.

## How it was checked
Two sessions sent 150 random statements each run: renames, moves, drops, changes of columns, views and grants, in and out of transactions.

- **Replay.** cbe1aa43 logged its commands in 150 such runs at version 5, 60 at version 4, and 261 of its own tests. All 49,492 commands had the same reply, sequence number and count of memory
  here, with snapshots and migrations at random points. The 24 runs with most conflicts are kept, for `ReplayedRenamesTest`.
- **Meaning.** The same 150 runs were sent to this release, and compared with cbe1aa43 up to the first difference, 21,270 statements in all. They differ only in 40001: some COMMITs now succeed,
  and a transaction that cannot commit, because another session renamed its table, learns so at its next use of that table.

## Wrong guesses
- `ColumnIds` first had one id for each name. But a view whose column a CREATE OR REPLACE has left out is mended by renaming another column to that name, and three of the random runs did so. Two ids may now share a name.
- Keys are strings, so the compiler could not find a name that was used as a key. `ReplicaTracker` matched readers to revoked replicas by name, and would have deleted a replica under a running job. Its test failed.
