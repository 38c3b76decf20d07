# A lack of file descriptors cost a worker its sound disks

**Found by** a model that tested half-broken disks.

**How it showed.** A worker that ran out of descriptors for a few seconds gave up all its disks but one, and tables became unreadable.

**Cause.** Each check asked Java for the file store, which reads the list of mounts. Without a descriptor that fails with "Mount point not found", which was taken for the disk's fault.

**Fix.** A disk keeps its file store once it has it, and a failure to find it is no longer the disk's.

**Test.** `LackOfDescriptorsTest`.
