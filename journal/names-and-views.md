# Names and views

## The problem
Every name that dbt sends has three parts, and its default model is a view. A table's name was one string in plans, jobs, grants and
snapshots, and a statement knew its tables as soon as it was parsed, which admission and `stowage run` rely on. All options here were reasoned.

## Names
- *A pair of schema and name everywhere* would have changed every stored format and nearly every module.
- **One string**, `t` in public and `s.t` elsewhere, changes none. The price is that no name may contain a dot. A schema is the object `s.`,
  so it got an owner, grants, a comment and transactions from the code for tables.

For the search path, *translating names where tables are looked up* fails, because the optimizer looks tables up again by their real names,
and `t` as written cannot be told from `t` in public. So the session asks the catalog what the unqualified names mean, and **parses the
statement again** with tokens that carry the answer. Every statement gets this without knowing of it. A session with the default path and
no temporary tables asks nothing, so the night is not slowed. The answer is stored with the job, for a coordinator that takes it over.
The price is that an error's position in such a statement counts from the statement's start, and not from the message's.

## Views
- *Storing a plan* would make plans a stored format, which they have never had to be.
- *Storing only the text* would not follow renames. dbt renames a table to its backup and drops that with CASCADE, and counts on the views going too.
- *Permanent ids for tables* would save a rename from touching views, but a view's creation would then have to change the tables that it reads.
- **The text, and beside it what each name and column stood for.** A rename updates that list. Whether a view uses a column is read off its
  normalized plan, so unlike PostgreSQL we let a column be dropped that a view mentions and never needs.

At first the text was bound wholly in the reader's time zone, so `t >= '2024-01-01'` chose different rows for different readers. PostgreSQL fixes
the literal at CREATE VIEW, and leaves casts such as `t::date` to the reader. *Binding the whole view in the creator's zone* would get those casts wrong,
and *refusing literals without an offset* would refuse ordinary filters. So **a view stores its creator's zone**, and each quoted string
of its text carries that zone until its type is known.

A job verifies its views' versions at Begin. Otherwise it could combine an old definition with the rows of the transaction that replaced it.
