# Open: rank 2.
r"""Wrong answer: substring and regexp_replace return other text than PostgreSQL, or NULL, for ordinary patterns.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation". It names back-references, look-around, \m and \M as the
only gaps in regular expressions.
Shown: `substring('call (555) now' FROM '[(][0-9]+[)]')` is NULL. `substring('Mrs. Smith' FROM '^(Mr|Mrs).*')` is 'Mr'. A pattern that mixes lazy and
greedy parts matches another length. `[*?]` switches off the longest match, and `~*` folds letters beyond ASCII although ILIKE does not.
Cause: sql/.../typing/TextFunctionSignatures.java, HAS_GROUP guesses from the pattern's text whether it has a group, and is fooled by brackets and by `\\(`.
columns/.../text/RegexMatcher.java does the same in LAZY_QUANTIFIER, and hands the pattern to RE2, which chooses among alternatives from left to right
even for its longest match, and has its own classes and escapes. The effect is confirmed, and the cause is read from the code.
Fix: parse the pattern once, and ask the compiled one for its groups. Translate or refuse what RE2 reads differently. The captures of alternatives need
POSIX's rule, or a refusal where one alternative can be the start of another.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.control(r"SELECT substring('call (555) now' FROM '\([0-9]+\)'), substring('Mrs. Smith' FROM '^(Mrs|Mr).*')", ('(555)', 'Mrs'))
        s.gives("SELECT substring('call (555) now' FROM '[(][0-9]+[)]')", '(555)')
        s.gives(r"SELECT substring('C:\logs' FROM '\\([a-z]+)')", 'logs')
        s.gives("SELECT regexp_substr('what?', 'wh|what[*?]')", 'what?')
        s.gives_or_refuses("SELECT substring('Mrs. Smith' FROM '^(Mr|Mrs).*')", 'Mrs')
        s.gives_or_refuses(r"SELECT regexp_replace('12kg', '^([0-9]+)(k|kg)(.*)$', '\2')", 'kg')
        s.gives_or_refuses(r"SELECT regexp_replace('a-b-c', '(.*?)-(.*)', '[\1][\2]')", '[a][]b-c')
        s.gives_or_refuses("SELECT 'É' ~* 'é'", 'f')
        s.gives_or_refuses(r"SELECT regexp_like(E'a\nb', 'a[^x]b', 'n')", 'f')
        s.gives_or_refuses("SELECT 'a' ~ '[[=a=]]'", 't')


main(reproduce)
