# Answers of the job API that nobody read killed the coordinator

**Scripts.** None; it was found by hand, with a coordinator of 500 MB.

**Found by.** [A later attack on the limits of HTTP and sessions](limits-review.md).

**How it showed.** A user asked on up to 100 connections for a job with 1,600 columns with long names, and read nothing. Fetching each page of large rows on a new connection did the same.

**Cause.** Only a job's latest page was charged. An answer stayed in memory until it was sent, on each of up to 256 connections.

**Fix.** An answer with a page or with columns is charged to its user until it has been sent, and gets 503 if there is no room. The page is kept, so it can be asked
for again. The answer to a submission then says `running`, since its client needs the handle.

**Test.** `HttpJobApiTest.answersCountUntilTheyHaveBeenSent`.
