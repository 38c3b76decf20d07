# CREATE OR REPLACE keeps a table's constraints

**Problem.** The nightly `CREATE OR REPLACE TABLE t AS` dropped the keys and CHECKs of `t` without a word, and then published duplicates. The manual said so, and scripts that follow it declare their keys again after each replacement.

| Option | Verdict |
|---|---|
| Refuse to replace a table with constraints | Every such script would fail on its second night. |
| Keep them, and accept any repeated declaration | `ADD PRIMARY KEY` twice would no longer be PostgreSQL's error, and a corrected key would be refused. |
| Keep them, marked as inherited until they are declared again | Chosen |

**Design.** The write checks them as a REFRESH checks unique indexes, so patches need no rule of their own. An inherited constraint gives way to a declaration with its name or its definition.
The same definition is not checked twice. Commit refuses a replacement whose constraints are no longer those that the target passes on, and the job is planned again.

A constraint goes with a column that the query lacks. A refusal would have broken scripts that add the key's column after each replacement.

**Cost.** A script that replaces a table, removes its duplicates and then adds the key now fails with 23505 on its second night. It must say EXCLUDING CONSTRAINTS.
The first design had no such clause. But `stowage run` repeats a plain CREATE TABLE AS as a replacement, which would then have had constraints that its first run lacked. So it sends the clause too.

**Test.** `ReplacedTableConstraintsTest`.
