package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.FAILURE;
import static io.stowage.catalog.client.CatalogTestDriver.unpartitioned;
import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.history.IdempotencyKeyStore;
import io.stowage.catalog.history.JobHistory;
import io.stowage.catalog.history.JobHistoryImage;
import io.stowage.catalog.history.KeptResultStore;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobCommandProcessorTest {
  private static final int MORE_THAN_THE_HISTORY_KEEPS = 510_000;

  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver s = new CatalogTestDriver(catalog, 3);

  @Test
  void aKeyStandsForItsFirstJobFor24Hours() {
    long id = recorded(submit("a", "k")).id();
    assertThat(((SubmitReply.Repeated) submit("a", "k")).job().id()).isEqualTo(id);
    assertThat(((SubmitReply.Repeated) submit("b", "k")).sent())
        .isEqualTo(s.submission("a", Optional.of("k")).fingerprint());

    catalog.call(new JobCatalogCommand.Finish(id, s.coordinator, JobMetrics.NONE));
    catalog.now += IdempotencyKeyStore.LIFE_MS;
    assertThat(((SubmitReply.Repeated) submit("a", "k")).job().state()).isEqualTo(JobState.DONE);
    catalog.now++;
    assertThat(recorded(submit("b", "k")).id()).isGreaterThan(id);
  }

  @Test
  void aKeyDoesNotExpireWhileClocksDisagree() {
    long start = catalog.now;
    long dayAndMore = IdempotencyKeyStore.LIFE_MS + 3_600_000;
    // It ends while one of the two clocks that are left is far behind.
    catalog.now = start - dayAndMore;
    catalog.doubt = dayAndMore;
    s.cancel(recorded(submit("a", "k")).id());

    catalog.now = start + dayAndMore;
    assertThat(submit("a", "k")).isInstanceOf(SubmitReply.Repeated.class);

    catalog.now = start;
    catalog.doubt = 0;
    assertThat(submit("a", "k")).isInstanceOf(SubmitReply.Repeated.class);
    assertThat(recorded(submit("b", "l")).submittedAt()).isEqualTo(start);
  }

  @Test
  void longStatementsAreKeptWholeOnlyWithinABudget() {
    CatalogTestDriver fast =
        new CatalogTestDriver(new InMemoryCatalog(InstantSource.fixed(Instant.EPOCH)), 0);
    String text = "x".repeat(JobSubmission.MAX_CHARS);
    Function<String, JobRecord> submit =
        sql ->
            recorded(
                fast.catalog.call(
                    new JobCatalogCommand.Submit(
                        fast.submission(sql, Optional.empty()), Optional.empty())));
    List<JobRecord> jobs = Stream.generate(() -> submit.apply(text)).limit(100).toList();

    assertThat(jobs.stream().filter(job -> !job.submission().abridged()))
        .hasSize((int) (JobRecordStore.ABRIDGE_BEYOND_CHARS / text.length()));
    assertThat(submit.apply("short").submission().abridged()).isFalse();
    assertThat(fast.catalog.allJobs())
        .allMatch(job -> job.submission().chars() <= JobSubmission.SHOWN_CHARS);
    jobs.forEach(job -> fast.cancel(job.id()));
    assertThat(submit.apply(text).submission().abridged()).isFalse();
  }

  @Test
  void aRefusedJobsKeyMayBeUsedAgain() {
    JobRecord refused =
        recorded(
            catalog.call(
                new JobCatalogCommand.Refuse(s.submission("a", Optional.of("k")), FAILURE)));
    assertThat(refused.state()).isEqualTo(JobState.REFUSED);
    assertThat(recorded(submit("a", "k")).state()).isEqualTo(JobState.QUEUED);
  }

  @Test
  void refusalsInOneEntryAreEachAnsweredAsIfAlone() {
    JobRecord holder = recorded(submit("a", "held"));
    List<Optional<SubmitReply>> answers =
        catalog.call(
            new JobCatalogCommand.NewJobBatch(
                List.of(
                    new JobCatalogCommand.Refuse(s.submission("a", Optional.of("held")), FAILURE),
                    new JobCatalogCommand.Refuse(
                        s.submission("a", Optional.of("long".repeat(100))), FAILURE),
                    new JobCatalogCommand.Refuse(
                        s.submission("a", Optional.of("free")), FAILURE))));
    assertThat(((SubmitReply.Repeated) answers.get(0).orElseThrow()).job()).isEqualTo(holder);
    assertThat(answers.get(1)).isEmpty();
    assertThat(recorded(answers.get(2).orElseThrow()).state()).isEqualTo(JobState.REFUSED);
  }

  @Test
  void findEndedJobsListsOnlyJobsThatHaveEnded() {
    long waiting = recorded(submit("a", "k")).id();
    JobRecord ended =
        catalog.call(
            new JobCatalogCommand.Finish(
                recorded(submit("b", "l")).id(), s.coordinator, JobMetrics.NONE));
    assertThat(
            catalog.call(
                new CatalogQuery.FindEndedJobs(List.of(waiting, ended.id(), ended.id(), -1L))))
        .isEqualTo(Map.of(ended.id(), Optional.of(ended), -1L, Optional.empty()));
  }

  @Test
  void keysOutliveTheBoundedHistory() {
    CatalogTestDriver fast =
        new CatalogTestDriver(new InMemoryCatalog(InstantSource.fixed(Instant.EPOCH)), 0);
    Function<Optional<String>, SubmitReply> submit =
        key ->
            fast.catalog.call(
                new JobCatalogCommand.Submit(fast.submission("a", key), Optional.empty()));
    long id = recorded(submit.apply(Optional.of("k"))).id();
    fast.cancel(id);
    for (int i = 0; i < MORE_THAN_THE_HISTORY_KEEPS; i++) {
      fast.cancel(recorded(submit.apply(Optional.empty())).id());
    }

    assertThat(fast.catalog.allJobs().findFirst().orElseThrow().id()).isGreaterThan(id);
    JobRecord first = ((SubmitReply.Repeated) submit.apply(Optional.of("k"))).job();
    assertThat(first.id()).isEqualTo(id);
    assertThat(first.failure().map(JobFailure::state)).contains(FAILURE.state());
  }

  @Test
  void aKeyAnswersForItsJobWhenTheHistoryNoLongerHasIt() {
    long id = recorded(submit("a", "k")).id();
    s.cancel(id);
    CatalogImage image = catalog.state.image();
    JobHistoryImage onlyKeys =
        JobHistoryImage.of(
            new JobHistory(JobHistoryImage.EMPTY),
            new IdempotencyKeyStore(image.history),
            new KeptResultStore(image.history));
    catalog.state =
        new CatalogState(
            new CatalogImage(
                image.head,
                image.unfinished,
                List.of(),
                onlyKeys,
                image.lineages,
                image.tableHistory,
                image.schemas));

    assertThat(catalog.allJobs()).isEmpty();
    JobRecord first = ((SubmitReply.Repeated) submit("a", "k")).job();
    assertThat(first.id()).isEqualTo(id);
    assertThat(first.failure().map(JobFailure::state)).contains(FAILURE.state());
  }

  @Test
  void aPlanGoesStaleEvenIfItsTableIsMadeAgainAlike() {
    s.write("t", w(0), w(1));
    JobReadWriteSet planned = s.intent("out", "t");
    s.commit(s.start("t"), new TableChange.Drop());
    s.write("t", w(0), w(1));

    assertThat(s.begin(recorded(submit("a", "k")).id(), 1, planned))
        .isEqualTo(new BeginReply.Stale(List.of("t")));
  }

  @Test
  void aLaterTurnFencesTheAttemptAndIsNotUndoneByALateBegin() {
    CatalogTestDriver.RunningJob first = s.start("t");
    var second = (BeginReply.Begun) s.begin(first.job(), 1, s.intent("t"));

    assertThat(s.begin(first.job(), 0, s.intent("t"))).isInstanceOf(BeginReply.Superseded.class);
    assertThat(s.commit(first, new TableChange.Create(unpartitioned())))
        .isInstanceOf(CommitReply.Fenced.class);
    assertThat(
            s.commit(
                new CatalogTestDriver.RunningJob(first.job(), second.attempt(), second),
                new TableChange.Create(unpartitioned())))
        .isInstanceOf(CommitReply.Published.class);
  }

  @Test
  void ofAbortAndCommitTheFirstWins() {
    CatalogTestDriver.RunningJob aborted = s.start("a");
    CatalogTestDriver.RunningJob committed = s.start("b");
    s.cancel(aborted.job());
    s.commit(committed, new TableChange.Create(unpartitioned()));

    assertThat(s.commit(aborted, new TableChange.Create(unpartitioned())))
        .isInstanceOf(CommitReply.Fenced.class);
    assertThat(s.cancel(committed.job()).state()).isEqualTo(JobState.DONE);
    assertThat(catalog.allTables().map(summary -> summary.table().name())).containsExactly("b");
  }

  @Test
  void aRunningJobIsTakenOverBeforeAnOlderOneThatWaits() {
    // This catalog repeats no command, since a second TakeOver would take the next job.
    var once = new InMemoryCatalog(Clock.systemUTC());
    var driver = new CatalogTestDriver(once, 3);
    once.call(
        new JobCatalogCommand.Submit(
            driver.submission("waits", Optional.empty()), Optional.empty()));
    long running = driver.start("t").job();
    CoordinatorId newOwner = driver.coordinator("c1");
    once.call(new MembershipCatalogCommand.DeclareCoordinatorDead(driver.coordinator));
    assertThat(once.call(new JobCatalogCommand.TakeOver(newOwner, 1)))
        .extracting(JobRecord::id)
        .containsExactly(running);
  }

  @Test
  void jobsAreTakenOverOnlyFromDeadCoordinatorsAndTheirAttemptsAreFenced() {
    CatalogTestDriver.RunningJob job = s.start("t");
    CoordinatorId newOwner = s.coordinator("c1");
    assertThat(catalog.call(new JobCatalogCommand.TakeOver(newOwner, 10))).isEmpty();

    catalog.call(new MembershipCatalogCommand.DeclareCoordinatorDead(s.coordinator));
    assertThat(catalog.call(new JobCatalogCommand.TakeOver(newOwner, 10)))
        .extracting(JobRecord::state)
        .containsExactly(JobState.QUEUED);
    assertThat(s.commit(job, new TableChange.Create(unpartitioned())))
        .isInstanceOf(CommitReply.Fenced.class);
    assertThat(s.begin(job.job(), 5, s.intent("t"))).isInstanceOf(BeginReply.Superseded.class);
    assertThat(
            catalog
                .call(
                    new JobCatalogCommand.Abort(
                        job.job(),
                        Optional.of(s.coordinator),
                        JobState.FAILED,
                        FAILURE,
                        JobMetrics.NONE))
                .ended())
        .isFalse();
    assertThat(submit("a", "k")).isEqualTo(new SubmitReply.CoordinatorFenced());
    assertThat(catalog.call(new CatalogQuery.ListLiveAttempts()).hasEnded(job.attempt())).isTrue();
    assertThat(catalog.call(new JobCatalogCommand.Begin(job.job(), newOwner, 0, s.intent("t"))))
        .isInstanceOf(BeginReply.Begun.class);
  }

  private SubmitReply submit(String text, String key) {
    return catalog.call(
        new JobCatalogCommand.Submit(s.submission(text, Optional.of(key)), Optional.empty()));
  }

  private static JobRecord recorded(SubmitReply reply) {
    return ((SubmitReply.Recorded) reply).job();
  }
}
