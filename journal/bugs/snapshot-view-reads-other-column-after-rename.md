# A snapshot's view read another column after a rename

**Found by.** A model that tested clients and transactions.

**How it showed.** Under REPEATABLE READ, a view gave the values of the column that had since taken its column's name.

**Cause.** The table's past version lay under the present's names and views. Swapped tables and replaced views and functions were mixed with the past in the same way.

**Fix.** `ObjectDates` has the history's serial number since which each object has had its name and its definition. `TransactionSnapshot` fails with 40001 if the query uses a name or a definition that is newer, or reads a table through a view after its columns were renamed or dropped. Keeping old names and views would have answered those queries too, but the history would have had to keep, charge and expire them.

**Test.** `RepeatableReadTest.aQueryWhoseMeaningHasChangedSinceFails` and `otherChangesLeaveAQueryItsRows`

**Cost.** A small record for each object, outside the heap. A view that is replaced by the same text counts as changed. A name that has been dropped since is still passed over on the search path, as in PostgreSQL.
