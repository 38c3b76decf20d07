# A granted PostgreSQL location refused backups

**Found by.** A model that tested the operator's tools.

**How it showed.** `stowage backup` refused the folder that it was started in.

**Cause.** The check for granted folders read the database's URL as a relative path.

**Fix.** It leaves databases out.

**Test.** `scripts/bugs/backup-refused-for-postgres-location.py`
