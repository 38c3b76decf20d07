# While a repeat is open, a job under a new key gets 40003 with the words that this key "has been committed", although it never ran

**Scripts.** `outcome-new-key-told-committed`

**How it showed.** A repeat's query fails, so the COMMIT in its message is skipped and it stays open. The client goes on to its next job, and is told not to send that job's work again.

**Cause.** coordinator/.../session/TransactionBlock.java, fail, settles the refusal of a second key (25001) by the outcome of the first.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
