# An overtaken sending that keeps a temporary table gets 40003 once

**Scripts.** `outcome-overtaken-sending-keeps-temporary-table`

**How it showed.** It is what is left of [a bug that the promise check found](outcome-overtaken-sending-told-unknown.md).

**Cause.** The later sending's workspace has writes that must be kept and writes that must not, and a temporary table may have copied the latter.

**Fix.** None yet. Sent once more, the transaction succeeds and has its table.

**Test.** The script, which is expected to fail.
