# A failed query of the catalogs takes a part's number (open)

**Found by.** A model that tested clients and keys, as a lead.

**How it showed.** A declared batch probed for a table by `::regclass` in a transaction, rolled back, and created it. In its repeat the probe succeeded, and the next write got 22023. Nothing ran twice.

**Cause.** Any error is the outcome of its transaction's key, and the catalogs always show the present.

**Fix.** None was written. Leaving the number free would break a transaction that goes on to write after its probe: its repeat now gets the first error and stays in step, and would then be compared with the next part.

**Test.** The script of this name, which is expected to fail.
