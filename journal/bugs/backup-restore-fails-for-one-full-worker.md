# A restore failed for one full worker of four

**Scripts.** `backup-restore-fails-for-one-full-worker`

**Found by.** A model that tested backups and history.

**How it showed.** `stowage restore` failed every time, although three workers had room.

**Cause.** Every round chose the same holders.

**Fix.** A worker that has failed in two rounds gets a stand-in, as long as two machines are left. One failure does not count, so that a short fault of the store does not put all files on a few workers.

**Test.** The script stays in `scripts/bugs`, because it takes a real worker with a full disk.
