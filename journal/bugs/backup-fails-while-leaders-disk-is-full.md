# Backups failed while the leader's disk was full

**Scripts.** `backup-fails-while-leaders-disk-is-full`

**Found by.** A model that tested backups.

**How it showed.** The log has room set aside, so a leader with a full disk went on leading. Every backup of either kind failed.

**Cause.** `CatalogBackupSource` wrote the image to the leader's disk before it sent it.

**Fix.** The image is encoded into a pipe as the client reads it. Stepping down would not have helped a single member, whose full disk is a good reason for a backup.
No chunk now waits for the whole image, and the member reports progress, so the client gives a frozen member up after 15 s and not after 30 minutes.

**Test.** The script stays, because it needs a full file system.

**Cost.** The member keeps the image in its heap during the download, and for ten minutes after a client has vanished.
