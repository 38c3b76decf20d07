# What an independent review of the last fixes tried and found

It covers sessions, keys and transactions.

**Attacked on real clusters.**
- *Watched keys and replaced users.* Such transactions stayed open while the catalog's leader was killed, all members restarted, a member started from a new snapshot, and their coordinator was killed.
  Two users were replaced in one message; the new ones got none of the old ones' grants, keys or sessions. The same messages ran at cluster version 4, and one transaction across the finalizing.
- *System and ordinary tables.* 400 queries while their tables were replaced, renamed and deleted from and the leader was killed, and 780 in transactions beside appends.
- *Temporary views.* The removed script holds. A view stops no `CREATE OR REPLACE TABLE`, TRUNCATE, swap by renaming or DROP with CASCADE, needs SELECT to be made, and ends with its session or its coordinator. The error names nobody.
  Its owner can hold up a plain DROP, as with a published view, and as in PostgreSQL.
- *Large plans.* Cursors on views with a literal of 900,000 characters or 1,500 columns are refused with 53000 after ten, on a coordinator of 500 MB that went on serving. Each query by itself returned all its rows.
- *READ ONLY, cursors and the edges of COPY,* beside PostgreSQL.
- *The job API.* 332 keyed writes, each sent at least twice through two coordinators, with cancels and deletes, and 126 paged queries with refetches and cancels, while coordinators, the leader and a worker were killed.
  Every key had one outcome, which agreed with the table, and every result that ended was whole. Nothing was found.

**Only read.** The gateway's checks of portals in the extended protocol, and errors from preparing a batch. dbt itself was not run.

**Found and fixed.** [Half a COMMIT in a transaction](outcome-transaction-copy-behind-listing.md), [a wrong temporary table after a repeat](outcome-repeat-leaves-wrong-temporary-table.md),
[what a new user inherited](outcome-new-user-inherits-table.md) and [a second BEGIN](outcome-second-begin-lifts-read-only.md).

**Open.** [A write that reads a listing and a busy table](outcome-listing-write-loses-every-race.md), and [the rows of a keyed query](outcome-keyed-query-has-no-rows.md).

**No bug.** These are accepted where PostgreSQL refuses them, and do what they say.
- DISCARD ALL beside other statements that have not written does what it would do if each were sent by itself: it forgets a waiting key, and its temporary tables stay dropped after a later error. A test relies on that.
- An empty statement in a failed transaction does nothing, and the transaction stays failed.
- A lone backslash after COPY's end mark, as the last byte, is dropped. No row can follow it.

**Changed tests.** All are as strict. `aSendingThatIsOvertakenKeepsItsWritesToTemporaryTables` demands the right rows at once, where its predecessor accepted 40003 and a second sending. The case that left `aMessageCanReplaceAUser`
accepted a message that was half published, and its successor demands that nothing is. The two tests of `ViewRacesTest` need CASCADE to reach the same state, and check the same. The 40003 at version 4 was seen on a cluster.

## A review of these fixes, and of the catalog's last ones

**Attacked on real clusters.**
- *Repeats with temporary objects.* 13 transactions of tables, views, renames and drops were each sent twice.
- *READ ONLY.* 13 sequences, beside PostgreSQL.
- *Replaced users.* Eight kinds of statement met a table that the old user had just created. Every COMMIT got 40001 or 2BP01, and the table stayed as it was.
- *A transaction's copy in listings.* 84 queries of tables, `system.tables` and `system.partitions` beside commits to two tables all agreed.
- *The backup before finalizing.* It was taken at version 4 of this release. Its tables were replaced and dropped, the upgrade finalized, and a later table's file was deleted within 2 seconds. The restore had every row.
  After finalizing again, the next backup freed the kept files.
- *EXECUTE across the upgrade,* alone and in a transaction. Repeats wrote nothing, and other arguments got 22023.

**Only read.** The room for keys' names, whose own test was run. Members with different heaps agree, since the capacity is the leader's and is in each log entry, and a snapshot keeps the uncounted latest keys apart.
One other user cannot refuse a night whose keys fit in a quarter of the room, but each further user who takes a full share halves that again. Also only read: the warning for a key that names a first write, and an overtaken sending's users.

**Found and fixed.** [A DROP without end](outcome-repeat-drops-view-without-end.md), [`set_config` and READ ONLY](outcome-set-config-lifts-read-only.md), and [a failed backup that stopped all deletion](replica-failed-backup-suspends-collection.md).

**Open.** [A published table that a repeat uncovers](outcome-repeat-uncovers-published-table.md).

**No bug.** With `default_transaction_read_only`, the message `SELECT 1; BEGIN READ WRITE` is accepted, where PostgreSQL refuses it. It does what it would do if each were sent by itself.

**Changed tests.** [`ListingSnapshotTest`](test-listing-session-shared-by-threads.md) is as strict. Its checks and limits are the same, and a trace showed that all of a query's requests come from the reader's thread, so each is still
followed by a write. The only other request was a report of copies. Without the fix for a transaction's copy, all three of its cases fail. The class passed 20 runs of 20 on a busy machine.
Two more were judged by reading. [The upgrade test's late coordinator](raft-late-rollback-meets-guarded-port.md) must log the same refusal in the same time, so that test is as strict. `JobKeyRoomTest` keeps its bounds and checks,
under a capacity that gives one user the same room, and has two more cases. The fixes for [renames across the upgrade](raft-transaction-across-upgrade-seems-to-drop.md) and
[an old member's refusal](raft-old-member-answers-for-catalog.md) were only read, and nothing was found.
