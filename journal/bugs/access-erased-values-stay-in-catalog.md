# Erased values stayed in the catalog, and nothing said so

**Scripts.** `access-erased-values-stay-in-catalog`, `access-erased-bounds-shown-after-update-of-all`, `access-erased-keys-stay-in-second-layouts`

**Found by.** A model that tested rights.

**How it showed.** After COMPACT a later grantee read erased keys in `system.tables.layout`. The statistics in the catalog's files and in later backups had others.

**Cause.** An erasure rewrote the workers' files, and left the table's definition alone.

**Fix.** An erasure of a table that has lost rows clears the values in its statistics, and hides its range bounds as borrowed ones are hidden. The bounds themselves stay, since other tables may share them, and are named among the unerased copies.
The log cannot be reached: Ratis purges only closed segments, and closes one only when it is full or the term changes. The notice names it, and the records of jobs.

At first we only added that notice. It satisfied the script while every value stayed where it was, so it was undone.

Then we told lost rows from the statistics, which are exact again after an UPDATE of all rows. A model that tested the fix found that, and the keys in stored joins and among a layout's omitted keys. The table's goals now record the loss, and those layouts are named.

**Test.** `HistoryRightsTest.anErasureClearsTheStatisticsAndHidesAndNamesTheBounds`. The script accepts no notice now, and stays open for the log. Its later backup has no erased value any more, since [new bounds lie between keys](access-writer-probes-bounds.md).

**Cost.** Such a table is planned without its ranges and frequent values, and other users' new tables no longer take over its bounds.
