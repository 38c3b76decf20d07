# A job with a computed URL did not wait for the COPY before it

**Scripts.** `night-computed-url-reads-old-file`

**Found by.** A model that tested nights.

**How it showed.** It read the old file.

**Cause.** Only strings that look like URLs were compared with the targets of COPYs.

**Fix.** A call whose URL is not one plain string counts as reading every file.

**Test.** `JobDependencyGraphTest.anInputThatIsNotNamedPlainlyOrdersJobsToo`
