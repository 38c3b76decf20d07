# Open: rank 2.
"""Broken promise: a COPY to a URL ends with an error that means "nothing was published", although it has replaced the old output.

Promise: docs/guarantees.md, "Any other error: Failed or cancelled. Nothing was published, or ever will be."
Shown: (1) The answer to CompleteMultipartUpload of a single file is lost. The S3 client repeats the request, the store says NoSuchUpload, and the
job fails with 58P01 "it does not exist". The file has the new rows, and the old ones are gone. (2) The store refuses to delete _INCOMPLETE, as
when a session token has just expired. The job fails with 42501, but the old files are deleted, and the new ones and _SUCCESS are there.
(3) It refuses to delete the old files. The job fails with 42501, and the folder has the old and the new files and cannot be read.
Cause (confirmed): coordinator/.../statement/AttemptContext.java, publishOutside, takes every error but 58030 as proof that nothing was published.
CopyToSink.commit and publishFolder throw such errors after files have appeared, and S3ObjectStore.publish does not recognize its own completed upload.
Fix: let the sink say whether it has undone everything. Report success once the output is in place, and otherwise roll back or report 40003.
"""
from _files import S3
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s, store = c.session(), S3()
        store.create_location(s)

        def attempt(what, target, before=None, after=None):
            copy = f"COPY (SELECT '%s' AS version) TO 's3://b/{target}' (FORMAT csv, OVERWRITE)"
            s.run(copy % 'old')
            store.before, store.after = before or store.before, after or store.after
            answer = s.outcome(copy % 'new')
            store.before = store.after = lambda operation, key: None
            visible = sorted(data for key, data in store.objects.items() if key.startswith(target) and key.endswith('.csv'))
            if answer is None:
                expect_equal(f'{what}: success, and the new rows', visible, [b'new\n'])
            else:
                expect(f'{what}: a definite error leaves the old rows', answer.startswith('40003') or visible == [b'old\n'],
                       f'{answer}; the files hold {visible}')

        attempt('control', 'plain')
        losses = ['drop']
        attempt('a lost answer', 'one.csv', after=lambda operation, key: losses.pop() if operation == 'COMPLETE' and losses else None)
        attempt('the last step is refused', 'last', before=lambda operation, key: 403 if (operation, key) == ('DELETE', 'last/_INCOMPLETE') else None)
        attempt('deleting the old files is refused', 'parts', before=lambda operation, key: 403 if operation == 'DELETE' and '/part-' in key else None)


main(reproduce)
