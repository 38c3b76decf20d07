# Changing the type of a column

## The problem
`ALTER COLUMN ... TYPE` was refused. A column that version 4 had made could therefore never become the CHAR(n), jsonb or plain NUMERIC that it was declared as, and an id
that outgrew INTEGER meant making the table again and declaring its layouts anew.

## Options
| Option | Why not |
|---|---|
| Change only the catalog, and convert old files as they are read | A conversion can fail, and would then fail in later queries instead of in the ALTER. A key's hash and order change with its type. USING would have to be stored. |
| Plan it as `CREATE OR REPLACE TABLE t AS SELECT` | That ends the second layouts, and loses defaults and NOT NULL. |
| One write of all rows, committed as a change of its own (chosen) | It costs a copy of the table, as in PostgreSQL. |

None of them was timed. Where no value can change or fail, as when a VARCHAR gets longer, the first option is exact and is used.

## How it works
The write declares the old layout for the new types (`LayoutRetyper`). So the optimizer moves rows only if a key's routing changes: INTEGER to BIGINT is written in place.
`ConvertFields` carries the ordinary `AlterFields`, so drops, additions, views and comments of the same statement take the code that they had.
A second layout that stores a converted column is emptied, and keeps its definition. One that does not keeps its files. A stored join goes stale by its versions, and a
refresh now finds its fields by name and takes their present types.

## What went wrong on the way
The first version took the second layouts from the manifest that the attempt had pinned, and had the commit compare the pinned table with the current one. A test that
added a layout just before the commit then read a file of INTEGERs as DOUBLEs, which the file's stamp caught. A pinned manifest lists only the layouts that the plan reads. The change
now names every layout that it redefines, with its old definition, and the catalog checks that list against its own.

A COPY of binary blocks that was running during the change would have been decoded as the new type, so that an INTEGER became a DATE. It fails with 40001.
