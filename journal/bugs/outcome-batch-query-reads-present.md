# A query of a declared batch read the present in its repeat

**Found by.** A model that tested drivers.

**How it showed.** A load asked whether its day had rows, and was cut off after its first INSERT. Sent again, it saw that row and left out the rest.

**Cause.** Under autocommit only writes were given a part's key.

**Fix.** A query of tables gets a key of its own, from its text and its place. Numbering it as a part was tried first, and refused a repeat whose queries came in other places.
A model that tested the fix found that a refused try shifted the places, and that cursors and pipelines still read the present. Those are now refused in a repeat.
It also found that Describe went by today's tables, and that one timeout stopped the batch for good. Three `outcome-batch-*` scripts keep its cases.

**Test.** `ResentBatchTest.aQueryOfADeclaredBatchGetsItsFirstAnswer`.

**Cost.** A batch with a result of over 1 MB gets 0A000 for that query when it is resumed.
