# A file was read twice through a symbolic link beside it

**Found by.** A model that tested the feeds.

**How it showed.** With `latest.csv` beside its target, `read_csv` and a COPY with a ledger gave the rows twice.

**Cause.** A file was known only by the URL under which it was listed.

**Fix.** `ListedLinks` knows each file's real URL, and drops a link to a file that is listed under its own name. If only links lead to it, or their folders name other values, no name is the right one, and the read is refused (22023).

**Test.** `ExternalFileListerTest`.
