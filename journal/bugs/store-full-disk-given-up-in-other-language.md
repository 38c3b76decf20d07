# A full disk counted as a failed one on machines that speak German

**Scripts.** `store-full-disk-given-up-in-other-language`

**Found by.** A model that tested copies and repair.

**How it showed.** After ten seconds of full disks, a table could not be read until its workers restarted.

**Cause.** Java reports no error number, only the C library's message, and that follows the locale.

**Fix.** The launcher sets `LC_MESSAGES=C`, and keeps the rest of the locale. The message is then a fixed name for the error number, in every process and every library.
Asking for the free space instead would miss quotas, and a disk that has room again. Calling `strerror` would need each system's numbers.

**Test.** The script stays, because it needs real processes in another locale.

**Cost.** The system's own words in our errors are always English.
