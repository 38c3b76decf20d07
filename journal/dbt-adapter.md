# An adapter of our own for dbt

**In short.** `dbt-stowage` replaces a table in place and declares nothing again that has not changed, so dbt's tables are patched.

## The problem
dbt builds a table under another name and renames it, so each night's table was new and none was patched. After 0.3% more rows, a model sent 5.6 MB of copies, and 10 KB with a trial that replaced it in place.
The macro that gave dbt-postgres a layout turned contracts off, and a foreign key failed a model.

## Options
| Option | Outcome |
|---|---|
| Macros for dbt-postgres | They cannot say that foreign keys are not enforced, and every project must copy them. They stay for those who use it. |
| An adapter derived from dbt-postgres | Not built. That package could not be installed where the tests run. |
| An adapter on dbt's `SQLAdapter` | **Chosen.** |

## What keeps a table from being patched
- **Defining a materialized view anew.** Its text has a hash of its query and of what each name in it stands for, and it is only refreshed while that holds. A plain view is left alone in the same way, although replacing it would not stop a patch, which compares plans.
  Letting the coordinator patch a CREATE OR REPLACE whose definition is as stored would need no hash. That was tried and not committed: the catalog does not send the stored definition to such a statement.
- **Adding its constraints again.** Their names have a hash of their definition, and only the difference is dropped or added. NOT NULL ends with a replacement, so it is a CHECK.
- The test first expected a table with a contract to be patched on its second run. Its constraints come after its first rows, which counts as a change, so the third is the first patch.

A cast to a contract's VARCHAR(n) would have cut longer texts off, so that is a CHECK too.
The test builds the same project on PostgreSQL with materializations that make every table anew, and compares eleven tables after a second day.
It passed again once [rows could be held](held-rows.md), as did `DbtTranscriptTest`. dbt-postgres itself has still not run: conda-forge's packages that were at hand lack it, and PyPI could not be reached.
