# A COPY to a folder is delivered twice if a consumer takes `_SUCCESS` too, and the coordinator dies

**Scripts.** `external-consumed-output-published-again`, which is open.

**How it showed.** A consumer waits for `_SUCCESS`, as the documents ask, and takes everything in the folder. The coordinator is killed before it has told the catalog. The job runs again and is confirmed.

**Cause.** The next owner finds neither files nor markers, which is also how the folder looks before the first step.

**Fix.** None has been tried. It needs a mark that a consumer does not take, or an entry in the catalog before `_SUCCESS` is written, after which the job is only ever finished.
