# Leads about outcomes

- **Errors of `parse`, `describe` and `requestFor` bypassed the key.** Confirmed, and [fixed](outcome-published-key-told-failed.md).
- **A clock that is behind took an expired key for a repeat.** Confirmed, and [fixed](outcome-wrong-clock-forgets-key.md).
- **A cycle of views.** Confirmed, and [fixed](outcome-cycle-of-views.md).
- **W6.** A transaction's COPY rows [are compared](outcome-key-drops-other-write.md). A key is found wherever it stands in a message. One that comes in a later
  message cannot be known earlier, so a repeat's statements before it run, and may fail.
- **Repeats beyond the cap on names get 40003.** [No bug](outcome-hunt.md).
- **W7.** [Fixed](outcome-lost-job-uses-key.md) as far as the key goes. A query's rows are still not kept, so its repeat gets an error that says so.
- **W8.** [Fixed](outcome-rolled-back-write-stays-done.md).
- **W14.** [Modes](outcome-modes-ignored.md), [keyed messages](outcome-keyed-transaction-split.md) and [batches](outcome-batch-half-published.md) are fixed.
