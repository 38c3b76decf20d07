# What a new hunt in sessions, keys and transactions tried and found

**Attacked on a real cluster,** without faults.
- *The protocol, beside PostgreSQL.* Some 5,000 random steps of simple queries, messages of several statements and batches, with savepoints, cursors, named portals, PREPARE, temporary tables, SET, SET LOCAL, RESET and READ ONLY.
  Rows, tags, where errors came and the transaction's state were compared, and so were the tables at the end. Fifteen more cases were written by hand.
- *Overlapping sendings.* Two or three connections sent one random keyed transaction in random turns, with temporary tables, COPY, renames and views. The tables were compared with one sending in PostgreSQL.
- *JDBC,* in eight modes (rewritten batches, three thresholds of preparing, simple queries, three kinds of autosave): keyed batches that succeed and fail, each sent twice, savepoints, fetching while writing, and changed tables.

**Only read.** The HTTP job API, the timing of Flush and Sync, and keys during an upgrade.

**Found and fixed.** [Half a COMMIT beside a system table](outcome-system-query-mixes-moments.md), [skipped temporary writes](outcome-repeat-skips-temporary-writes.md),
[portals and READ ONLY](outcome-portals-outlive-their-transaction-state.md), [a DROP USER that conflicts with itself](outcome-drop-user-conflicts-with-itself.md),
[a cursor's plan](outcome-cursor-plan-not-charged.md) and [two edges of COPY](outcome-copy-differs-at-its-edges.md).

**No bug.**
- *A long JDBC batch in autocommit.* The driver sends a Sync after about 250 rows, or in its simple mode one query for each. These are separate transactions, as in PostgreSQL, and the key names only the first.
  The bytes are those of a keyed job that is followed by jobs without keys. The page on transactions now says to turn autocommit off for a keyed batch.
- *Repeats beyond the cap on names.* A key has bounded room, and a transaction any number of names. Beyond 1,000 characters of names outside `public`, a sending in which one of them means another table than it did cannot be compared:
  it may be a repeat after a DROP, or another write. It gets 40003 with "has been committed", which is the promised answer for a repeat that cannot be compared, and is true for both. If no meaning has changed, it gets its outcome.
- *Other differences from PostgreSQL.* Where a statement has two faults, such as a missing table in a read-only transaction, either may be reported. DISCARD ALL is accepted beside other statements of a message that has not written.
  DISCARD TEMP in a transaction and COMMIT AND CHAIN are clearly refused.

**[The late key](outcome-late-key.md).** The argument is sound. The server has the same bytes from two clients, one of which must get 42P07 and the other must not, and both wait. Nothing that the server knows tells them apart,
not even an earlier keyed transaction with the same beginning, since a new client may send that beginning too.
