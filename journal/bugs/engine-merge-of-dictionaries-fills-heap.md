# A merge of many files filled the heap with their dictionaries

**Scripts.** `engine-merge-of-dictionaries-fills-heap`

**Found by.** A model that tested the engine.

**How it showed.** A filtered read of a sorted table with 30 days and 16 text columns failed with 53200.

**Cause.** `SortedRunMerger` counted only its current batches, and each scan reserves without asking.

**Fix.** It also counts what the task reserves while it reads each run, and merges runs to a file once that is more than one operator would be granted.

**Test.** `SortTest.keepsOnlySoManyRunsOpenAsTheirDictionariesAllow`, and the script for real scans.
