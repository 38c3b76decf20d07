# A refused COPY to one file ended in doubt

**Scripts.** `external-single-file-in-doubt-for-good`

**Found by.** A model that tested external files.

**How it showed.** It got 40003, although the store had answered 403.

**Cause.** Every failure was settled as if a request might still be on its way.

**Fix.** In a file system, a refused rename now fails the job. For S3 we took a refusal of the first and only request as definite too, and undid that:
`external-repeated-abort-hides-file` delivers a duplicate of that request late, and the client was then told an error for a file that had appeared. That is worse than a doubt.
A lost answer whose file is taken at once [stays in doubt](external-taken-file-in-doubt.md) as well.

**Test.** The script, as an expected failure.
