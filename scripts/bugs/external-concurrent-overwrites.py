# Open: rank 2.
"""Wrong answer: two COPYs with OVERWRITE into one folder delete each other's markers, so a reader gets the rows of both.

Promise: docs/guarantees.md, promise 2: "Nobody sees part of an output." docs/external-files.md: the folder holds _INCOMPLETE while files
appear, and "other readers should wait for _SUCCESS".
Shown, with no fault but one slow request each: (1) A's last step, deleting _INCOMPLETE, arrives after B has taken the folder over and
published its files. It deletes B's marker. A is confirmed, and a query of the folder returns A's rows and B's together.
(2) A's deletion of _SUCCESS arrives after B has finished. A fails with a definite error, and
B's confirmed output is left without _SUCCESS for good, so other systems never see it as complete.
Cause (confirmed): coordinator/.../external/CopyToSink.java. mayReplace lets any OVERWRITE take the marker of a COPY that is still running, and
publishFolder checks the claim and then deletes unconditionally.
Fix: let only one job publish in a folder at a time, for instance by asking the catalog whether the marker's job has ended before taking it over.
"""
from _files import S3, Background, Gate
from harness import cluster, expect, expect_equal, main

COPY = "COPY (SELECT '%s' AS writer) TO 's3://b/%s' (OVERWRITE)"
READ = "SELECT writer FROM read_parquet('s3://b/%s') ORDER BY 1"


def reproduce():
    with cluster() as c:
        s, store = c.session(), S3()
        store.create_location(s)
        s.run(COPY % ('A', 'calm'), COPY % ('B', 'calm'))
        expect_equal('control: one COPY after the other', s.outcome(READ % 'calm'), [('B',)])

        last_step, replacing = Gate(), Gate()

        def before(operation, key):
            if operation == 'DELETE' and key == 'one/_INCOMPLETE':
                last_step.hold()
            elif operation == 'DELETE' and key.startswith('one/part-'):
                replacing.hold()
        store.before = before
        a = Background(c.session(), COPY % ('A', 'one'))
        last_step.reached.wait(20)
        b = Background(c.session(), COPY % ('B', 'one'))
        replacing.reached.wait(8)
        last_step.opened.set()
        a.result(10)
        rows = s.outcome(READ % 'one')
        expect('a reader gets the rows of one COPY, or an error', isinstance(rows, str) or len(rows) == 1, rows)
        replacing.opened.set()
        b.result()

        slow = Gate()
        store.before = lambda operation, key: slow.hold() if (operation, key) == ('DELETE', 'two/_SUCCESS') else None
        a = Background(c.session(), COPY % ('A', 'two'))
        slow.reached.wait(8)
        b = Background(c.session(), COPY % ('B', 'two'))
        b.result(8)
        slow.opened.set()
        answers = a.result(), b.result()
        expect('a folder with a confirmed output has _SUCCESS', None in answers and '_SUCCESS' in store.names('two'),
               f'the answers are {answers}, and the folder has {store.names("two")}')


main(reproduce)
