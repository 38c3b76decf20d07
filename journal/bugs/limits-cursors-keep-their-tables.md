# Cursors over a table with a large definition killed the coordinator

**Scripts.** `limits-cursors-keep-their-tables`

**Found by.** [A later attack on the limits of HTTP and sessions](limits-review.md).

**How it showed.** One session declared cursors over a table with a DEFAULT of 6 MB, and the coordinator ran out of heap at the 34th.

**Cause.** An open result keeps its tables' definitions and lists of files, to compute lost rows again. Only its pages were charged.

**Fix.** Cursors, named portals and results of the job API are charged for them too. One alone always gets in.

**Test.** The script, which stays because it needs a real heap.

**Cost.** A user can keep fewer such results open over very large tables: about 300 bytes count for each file. [Other results](limits-unread-results-keep-their-tables.md) are now charged too.
