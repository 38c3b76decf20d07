# Open: rank 2.
"""Wrong answer: a jsonb value is compared, sorted and concatenated as text.

Promise: docs/types.md: "These follow PostgreSQL". The page admits that jsonb compares as text, and says that "nothing builds or changes JSON", but
none of this is refused.
Shown: `payload::jsonb -> 'weight' > '9'` misses the weight 10, and ORDER BY puts 10 before 9. `payload::jsonb -> 'to' = '{"zip":1}'` is false
for want of a space. `payload::jsonb || '{"seen": true}'` gives two documents stuck together, which an UPDATE stores, and which are no longer JSON.
Cause: sql/.../typing/JsonFunctionSignatures.java, define: the casts and -> give plain TEXT, so the operators of TEXT apply, and a literal on the other
side is not normalized. The effect is confirmed, and the cause is read from the code.
Fix: let the binder know that an expression is jsonb, as it does for INTERVAL. Then implement or refuse ordering and ||, and normalize both sides of an equality.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (id int, payload text)',
              """INSERT INTO t VALUES (1, '{"weight": 10, "to": {"zip": 1}}'), (2, '{"weight": 9}')""")
        s.control("SELECT id FROM t WHERE (payload::jsonb ->> 'weight')::int > 9", 1)
        s.gives_or_refuses("SELECT id FROM t WHERE payload::jsonb -> 'weight' > '9'", 1)
        s.gives_or_refuses("SELECT id FROM t ORDER BY payload::jsonb -> 'weight'", 2, 1)
        s.gives_or_refuses("SELECT id FROM t WHERE payload::jsonb -> 'weight' = '10.0'::jsonb", 1)
        s.gives_or_refuses("""SELECT id FROM t WHERE payload::jsonb -> 'to' = '{"zip":1}'""", 1)
        if s.accepts("""UPDATE t SET payload = payload::jsonb || '{"seen": true}' WHERE id = 2"""):
            s.gives('SELECT payload FROM t WHERE id = 2', '{"seen": true, "weight": 9}')


main(reproduce)
