# A link that dropped only large packets stalled a job for three minutes

**Scripts.** `job-link-drops-large-packets`

**Found by.** The review before the fixes began.

**How it showed.** With packets of over 1,400 bytes dropped between two workers, a short write took 180 s.

**Cause.** Pings are small and succeeded, and the call was sent on nine connections in turn, each of which fell silent for 20 s.

**Fix.** A call fails when its second connection falls silent. The rows are then [forwarded](job-one-broken-link-fails-writes.md).

**Test.** The script stays in `scripts/bugs`, because it needs a packet filter.

**Cost.** Such a link still costs each job 40 s.
