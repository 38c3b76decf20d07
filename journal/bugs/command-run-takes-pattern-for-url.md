# `stowage run` took a regular expression for the root folder

**Scripts.** `command-run-takes-pattern-for-url`

**Found by.** A tester who tried to break [the fix for URLs with two slashes](command-run-reads-too-early.md), which had caused it.

**How it showed.** A job with the text `'/[^/]*$'` was taken to read every earlier COPY's files. A COPY that needed its table could then not wait for it, and exported the old rows.

**Cause.** That fix took any sign after the slashes for the start of a path.

**Fix.** [A name must follow](command-run-misses-some-paths.md), before any wildcard.

**Test.** `JobDependencyGraphTest.aPatternIsNoUrl`.

**Cost.** None.
