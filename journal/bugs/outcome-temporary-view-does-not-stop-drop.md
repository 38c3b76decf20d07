# Another session's temporary view did not stop a DROP

**Scripts.** `outcome-temporary-view-does-not-stop-drop`

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried an open problem that breaks P75. The DROP succeeded, and the view then failed with 42P01.

**Cause.** A DROP looks for dependent views only among those that its own session sees.

**Fix.** None yet.

**Test.** The script, which is expected to fail.
