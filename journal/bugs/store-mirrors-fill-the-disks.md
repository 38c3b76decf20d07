# Mirrors filled the disks

**Found by** a model that tested copies and repair.

**How it showed.** Half a minute of queries gave a table a mirror, and loads then failed with 53100 on a cluster that had been 38% full. History was evicted for the mirror's copies too.

**Cause.** Mirrors went by processor time alone.

**Fix.** A mirror is made only where its tables leave every worker at most three fifths full, and goes when one is seven tenths full. No history is evicted for a worker while it is in a mirror,
nor for the copies that repair has yet to remove afterwards.

**Test.** `MirrorsTest`

**Cost.** A busy group has no mirrors on disks that are fuller than that, also if history fills them. The files of a replaced table keep their mirrors' copies until that version ends.
