# A refused COPY to one file ended in doubt

**Scripts.** `external-refused-file-in-doubt`, and `external-single-file-in-doubt-for-good` for what is left

**Found by.** A model that tested external files.

**How it showed.** It got 40003, although the store had answered 403.

**Cause.** Every failure was settled as if a request might still be on its way.

**Fix.** In a file system, a refused rename now fails the job. For S3 we took a refusal of the first and only request as definite too, and undid that:
`external-repeated-abort-hides-file` delivers a duplicate of that request late, and the client was then told an error for a file that had appeared. That is worse than a doubt.
The refusal now counts once the upload has been seen pending, its abort has found it, and the URL has not changed meanwhile. In that script the abort finds nothing, so the job is settled as before.
A store that accepts the abort of any upload would have to carry out a request that it has refused, and a consumer take the file, between two of these requests.

A lost answer whose file is taken at once [stays in doubt](external-taken-file-in-doubt.md). So does a refusal that follows a lost answer, where nothing has refused the first request.

**Cost.** A refusal that lasts only a moment now fails the job, where a second request used to publish the file.

**Test.** `external-refused-file-in-doubt`.
