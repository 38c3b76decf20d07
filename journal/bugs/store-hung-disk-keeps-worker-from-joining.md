# A hung disk kept its worker from joining again

**Found by** a model that tested half-broken disks.

**How it showed.** After one of its disks had hung and been given up, a worker deleted no garbage, and never joined again after a pause.

**Cause.** The thread that registers a worker wrote the file `witnessed` on every disk, and stuck there. Listing and deleting files could have held it in the same way.

**Fix.** All of these run through `DiskSet.untilGivenUp`, which leaves a thread of its own behind. So a hung disk holds that thread until it is given up, and no longer.

**Test.** `WitnessedNumbersTest`.
