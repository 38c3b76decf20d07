# One damaged byte in a backup folder spoiled every later backup

**Scripts.** `backup-damaged-file-never-sent-again`

**Found by.** A model that tested backups and history.

**How it showed.** After a byte of a stored file was flipped, later backups succeeded, and none could be restored.

**Cause.** A backup took over any file of the right name and size.

**Fix.** Workers read every file that a backup needs, and send it again unless its checksum holds. What was sent is read back, and so is the image. See [verified-backups.md](../verified-backups.md).

**Cost.** Each backup reads its whole size from the folder.

**Test.** `DamagedBackupFolderTest`, in a folder and on MinIO. It takes `-Dseed` and `-Drounds`.
