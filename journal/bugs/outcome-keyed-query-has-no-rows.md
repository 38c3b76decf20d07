# A query that was sent again under its key got an error and no rows

**Scripts.** `outcome-keyed-query-has-no-rows`

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried what is left of W7. The repeat gets 0A000, "results are not kept".

**Cause.** A result lives on the workers only until its client has read it or left.

**Fix.** None yet.

**Test.** The script, which is expected to fail.
