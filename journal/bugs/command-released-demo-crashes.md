# `stowage demo` crashed in an unpacked release

**Found by.** A model that followed the README in a release's archive.

**How it showed.** The demo ran its night, and then ended with an exception.

**Cause.** A release has no DuckDB, so answers are checked by checksums. That checker cast its system to Stowage's, and the demo passes a wrapper that prints progress.

**Fix.** The checker asks for `SystemUnderTest.unwrapped`.

**Test.** `TutorialTest` runs the demo in the unpacked archive.
