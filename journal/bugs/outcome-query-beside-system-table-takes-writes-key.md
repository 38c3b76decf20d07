# A query beside a system table took the key that was meant for a write

**Found by.** A model that tested the fixes of keys and functions.

**How it showed.** After `SET job_key`, a transaction only read a table beside a system table. The write after it had no key, so its repeat was stored twice.

**Cause.** [Such a query had become work](outcome-repeat-with-catalog-subquery-reads-present.md), which uses its key up.

**Fix.** That write is refused with 55000 until a key is set or RESET. A call of a function no longer counts as a table.

**Test.** `KeptRepliesTest`.

**Cost.** The program worked at d6fb2cd8, so the changelog has an upgrade step. The tester's script asks that the write gets the key, and still fails.
