# `./mvnw clean verify` raced with the build of `./stowage`

**Scripts.** None.

**Found by.** Not recorded.

**How it showed.** The build failed now and then.

**Cause.** The launcher built into each module's `target`, which that module's `clean` could be deleting at the same time.

**Fix.** It builds under the root's `target`, which is cleaned before any module starts.

**Test.** None of its own: no two steps share a folder any more.
