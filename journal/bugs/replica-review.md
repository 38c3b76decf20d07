# What an independent review of these fixes tried and found

**Attacked on a real cluster.** A backup, a second that failed, and then renames, a change of layout, DELETEs, and drops of tables and of a schema. All
three workers were then replaced and drained while one session deleted rows and checked every count. They were killed as the drains returned, and their
files removed. No statement failed, and the restored backup had every row, also after `catalog resume`.

**Only read.** The lock on a worker's folder, routes that fail, the pages of manifests, commits and inventories with a change of leader between two, two
backups at once, and the guards for cluster version 4. Nothing was found there. [A coordinator's folder was not locked](replica-shared-coordinator-folder.md).

**Changed tests.** `SecondLayoutCatalogTest.repairKeepsALayoutOnTheFirstTwoMembersOfItsCopysetThatServe` is as strict as before: only the date of its report
changed, and a new test checks that the old date is refused. The other changes follow signatures. No guarantee is weaker.

**Found.**
- [A fault that passed could cost a file all its good copies](replica-passing-fault-drops-good-copies.md). Fixed.
- [A transaction's COMMIT did not call its holders](replica-transaction-commits-on-dead-holder.md). Fixed.
- [A commit walked its whole table](replica-large-table-stalls-catalog.md). Fixed.
