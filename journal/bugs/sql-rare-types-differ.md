# Three rare forms still have another type than in PostgreSQL

**Scripts.** `sql-rare-types-differ`, which is open. [A hunt](sql-hunt.md) found them.

**How it showed, and cause.**

- **Grouping sets with both `code` and `code::text`.** CHAR, VARCHAR and TEXT are one type in a plan, so the cast leaves no trace, and the two keys are one.
- **A parameter that is declared as TEXT** counts as a VARCHAR, so its trailing spaces do not count against a CHAR(n).
- **`x::numeric` of a DOUBLE** has 20 places, and so 18 whole digits. The release before had 28, and rounded at ten places.

**Fix.** None was built. What stands in the way:

- A cast that leaves a trace would break `SELECT upper(v::text) ... GROUP BY upper(v)`, which PostgreSQL accepts.
- Clients see a CHAR(n) as TEXT, and send its padded values back as that. With PostgreSQL's rule they would no longer find their rows. Results would first have to be described as `bpchar`.
- No one scale holds both the tiny DOUBLEs and the huge ones.
