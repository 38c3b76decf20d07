# A cancelled job's query went on in PostgreSQL

**Found by.** A model that tested the feeds.

**How it showed.** After a timeout, a silent query kept its lock and its snapshot, and a TRUNCATE waited for it.

**Cause.** The task sat in a read of the socket, and a server notices a closed socket only when it writes.

**Fix.** The task awaits its rows on another thread, and sends a cancel request when it leaves. From version 14 on, the server also watches the socket, for a node that dies.

**Test.** `PostgresMomentTest`.
