# The later of two sendings of a keyed transaction gets 40003 and not the first outcome, if it staged its rows in a temporary table

**Scripts.** `outcome-overtaken-sending-told-unknown`

**How it showed.** The promise check's seeds 301 and 351, with no fault. Both sendings create a temporary table, insert from it and drop it. P22 and P73 promise the first outcome.

**Cause.** The fix of [`outcome-overtaken-sending`](outcome-overtaken-sending.md). `requireNotOvertaken` fails every overtaken sending that has written a temporary table, also if none is left.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
