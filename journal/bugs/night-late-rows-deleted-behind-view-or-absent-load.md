# A repeat deleted late rows behind a view, or without its load

**Found by.** A model that tested the fixes to nights, before any release had them.

**How it showed.** With `now()` in a view, the INSERT missed late rows that the DELETE was given. And if the command left out the file that fills a table, the DELETE that only made room removed others' rows.

**Cause.** `LateRows` saw only the words of the command's own steps.

**Fix.** The last night [runs at the present](night-mended-rows-fall-behind-others-watermark.md). An earlier one moves no late rows if a step queries more than that table. No night moves them past a write of a step that is left out.

**Test.** The script of this name.

**Cost.** Such an earlier night is stale after late rows.
