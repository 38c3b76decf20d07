# A foreign file stopped the catalog at the first start after an upgrade

**Scripts.** `raft-stray-file-at-upgrade-stops-catalog`. What is left is open: `raft-other-clusters-file-at-upgrade-stops-catalog`.

**Found by.** The model that [made names evidence again](raft-rollback-at-upgrade-goes-unnoticed.md) for that one start.

**How it showed.** A worker without the file `witnessed` had another program's file, or a renamed one, in its folder. The catalog said that it had gone back in time.

**Cause.** The name alone counted.

**Fix.** A file counts only if its own index names it, or if it is a deletion vector (`StoredFileRecognizer`).

A true data file of a busier cluster, under its own name, still stops the catalog. No fix is possible: earlier releases wrote nothing about the cluster into a file, so it has the very bytes that a forgotten write would have left.
Ignoring it would silently undo confirmed writes. The stop loses nothing, and a backup and restore of the catalog ends it.

**Test.** `FileLayoutStampTest.aFileIsRecognizedOnlyUnderTheNameThatItWasWrittenWith`, and the script. `raft-rollback-at-upgrade-goes-unnoticed` still holds on the folders of cbe1aa43.

**Cost.** At that start a worker reads the ends of 100 files. It presents the newest 100 attempts, and not 10,000; at any other start it presents one for each disk.
