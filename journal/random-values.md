# random() and UUIDs

A task may be repeated, split, stolen, adopted by another coordinator, or computed twice to make two copies of a file. Each must give
the same rows, so a random value cannot come from a generator's state.

| A value is a function of | Verdict |
|---|---|
| The task and the row's position in it | Changes when a task is split, or its inputs arrive in another order |
| The row's contents, and its number among equal rows | Right, but takes an exchange and a sort of whole rows |
| The row's identity | Chosen |

`RowIdentityPlanner` derives columns that tell a plan's rows apart: a stored row's position, the identities of both sides of a join,
the keys of a group. Only rows that have none, such as those of external files, fall back on the second option.
`RandomValuePlanner` then turns each call into a pure function of those columns and a key, which comes from the job's token and
differs for each call. The function is AES, so one UUID says nothing about the next.

Since the call is pure from there on, no rewrite rule and no scheduler needs to know about it.
