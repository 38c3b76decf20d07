# A candidate stopped itself with a false disk error

**Scripts.** `raft-election-races-fence`

**Found by.** The review before the fixes began.

**How it showed.** With slow syncs, a member that stood for election while another message raised its term stopped with "NoSuchFileException:
raft-meta.tmp". With one member dead, that stopped the catalog.

**Cause.** Ratis 3.3.0 starts an election under another lock than the one for messages, so both write the term file's draft, and one finds it already
renamed.

**Fix.** Ratis offers no way to put the two under one lock without copying its classes, so the race was made harmless. Its loser only fails one
message, which is sent again. The term in memory is right either way, and the file's contents no longer matter: they are [rewritten at each
start](raft-lost-term-file-blocks-member.md). A lone member that is being founded may now also have elected itself before it has rejoined; on a slow
machine that kept it waiting for good.

**Test.** The script stays, since it takes a stalled system call to show this.
