# A repeat does not get the error of a Describe again (open)

**Found by.** A model that tested clients and keys, as a lead.

**How it showed.** With asyncpg, a transaction caught a missing table under a savepoint and created it. Its repeat got 40003 with "has been committed". That is true, and nothing ran twice. Eight kinds of error whose cause was still there were repeated rightly.

**Cause.** A recovered error is kept with the number of its write or query, and a Describe has none.

**Fix.** None was written. Counting Describes would go wrong for a driver that has the statement cached in one sending only, and `TransactionReplay` relies on such errors having no statement to tell another course from other work.

**Test.** The script of this name, which is expected to fail.
