# Nothing was evicted after a coordinator's restart

**Found by** a model that tested backups and history.

**How it showed.** The coordinator that trims the history was restarted while a cursor was open. Replacing a small table then failed with 53100, on disks that held almost only history.

**Cause.** A running job's files may have taken a worker's space before the first reading. So the trimmer took that space for unlimited if any attempt was live, until ten minutes had passed and that attempt had ended.

**Fix.** Workers report the size of their disks, which bounds every reading. Only attempts that write cast doubt on a reading or hold up a period, since the temporary files of others count as spare bytes.

**Test.** `HistoryEvictionTest`

**Cost.** None. Beside a running write, what another program takes of a disk still counts only after five minutes, as the manual says.
