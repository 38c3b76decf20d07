# A refused COPY to one file ended in doubt

**Scripts.** `external-single-file-in-doubt-for-good`

**Found by.** A model that tested external files.

**How it showed.** It got 40003, although the store had answered 403.

**Cause.** Every failure was settled as if a request might still be on its way.

**Fix.** A refusal of the first and only request is a `PublishingRefusedException`, and fails the job. A lost answer whose file is taken at once [stays in
doubt](external-taken-file-in-doubt.md).

**Test.** `CutAnswersTest.aWholeRefusalOfTheOnlyRequestIsDefinite`.
