# Many queries at once of tables whose definitions have tens of megabytes fill the heap of a small catalog's leader

**Scripts.** `limits-large-answers-at-once`

**How it showed.** A user makes 20 tables with a DEFAULT of 6 MB each, and names ten of them in a SELECT in each of 20 sessions. The member of 400 MB exits.
It starts again, and loses nothing.

**Cause.** CatalogClientService.answer encodes any number of answers at once, and RpcFrameWriter queues up to 256 MB of them for each connection.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
