# A nearly full catalog died of a large statement that it would have refused

**Scripts.** `limits-large-request-at-full-catalog`

**Found by.** Not recorded.

**How it showed.** With three members of 400 MB, a user filled her share with defaults of 12 MB and went on. A member ran out of heap at the fourth
refusal.

**Cause.** [The limit on memory](limits-metadata-kills-catalog.md) refuses a command when it is applied. Before that the leader holds it many times
over.

**Fix.** The leader refuses with 54000, before it decodes it, a request of more than a sixteenth of the heap that is left. One of up to 4 MB is always
taken.

**Test.** The script, which stays in `scripts/bugs` because it needs a real heap.

**Cost.** A member of 400 MB takes requests of 13 MB when it is empty, and 6 MB when it is full. Requests that arrive at the same moment
[take turns](limits-large-requests-at-once.md).
