# `set_config` made a read-only transaction writable

**Scripts.** None; [a review](outcome-last-review.md) found it beside PostgreSQL.

**Found by.** [A second review of the last fixes to sessions, keys and the catalog](outcome-last-review.md).

**How it showed.** `BEGIN READ ONLY; SELECT set_config('transaction_read_only', 'off', true); CREATE TABLE ...` wrote. PostgreSQL gives 25001.

**Cause.** The function changed the settings directly, past the check that SET and [BEGIN](outcome-second-begin-lifts-read-only.md) have.

**Fix.** It goes the way of SET.

**Test.** `TransactionsTest.aQueryCannotMakeItsTransactionWritable`.
