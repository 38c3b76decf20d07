# An undropped materialized view was refreshed before the INSERT above it

**Scripts.** `night-undropped-view-refreshed-too-early`

**Found by.** A model that tested nights.

**How it showed.** The view lacked the night's rows.

**Cause.** Nothing lists the inputs of a dropped view, so its REFRESH seemed to read nothing.

**Fix.** An UNDROP is a barrier, and so is a REFRESH or DROP of what it brings back.

**Test.** `JobDependencyGraphTest.anInputThatIsNotNamedPlainlyOrdersJobsToo`
