# A full added disk kept its worker out of the cluster

**Scripts.** `store-full-added-disk-keeps-worker-out`

**Found by.** A model that tested copies and repair.

**How it showed.** A worker with a sound disk was given a second one that was full, and never joined again.

**Cause.** Joining waited until every disk had the file that names the catalog.

**Fix.** One disk is enough. The others get the file at the next registration at which they have room.

**Test.** `JoinedCatalogIdentityFileTest.oneDiskThatTakesTheOriginIsEnoughAndTheOtherGetsItLater`
