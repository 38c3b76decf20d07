# The archived audit, and views of files

These showed when the audit and the views that hide rows were tried together with features that were written beside them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The reader of a view of CSV files got hidden values: `The column "n" is TEXT, because of values such as "secret"`, and likewise in errors | Files are sampled and parsed before the view's condition | She gets no notices of those files, and only the code of their errors. An error of a task is known as a file's by the location's URL in it. | `ColdYearsTest` |
| `system.audit FOR TIMESTAMP AS OF now()` gave 1,659 of 2,370 rows, and could be cloned | A past version is one of the stored part alone | Refused | `AuditTest` |
| After one query of the archived audit, `system.advice` failed with 42501 for all who could see that job | It looks its jobs' inputs up as `admin`, who may only SELECT the audit. Automatic layouts and mirrors use the same lookup. | The lookup leaves the audit out | `AuditTest` |
| A query that was planned during the first archiving failed with 40001 | Its snapshot lacked the stored table | It is planned again | `AuditTest` |

By reading, `system.advice` could also sum the withheld figures of a job whose condition had passed below a view. It now leaves such jobs out for their user. No test shows that.
