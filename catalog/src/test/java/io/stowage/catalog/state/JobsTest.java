package io.stowage.catalog.state;

import static io.stowage.catalog.client.Scenario.FAILURE;
import static io.stowage.catalog.client.Scenario.loose;
import static io.stowage.catalog.client.Scenario.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.client.Scenario;
import io.stowage.catalog.history.HistoryImage;
import io.stowage.catalog.history.JobHistory;
import io.stowage.catalog.history.JobKeys;
import io.stowage.catalog.job.Change;
import io.stowage.catalog.job.Failure;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Intent;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.Submission;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.reply.Admission;
import io.stowage.catalog.reply.Beginning;
import io.stowage.catalog.reply.Publication;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobsTest {
  private static final int MORE_THAN_THE_HISTORY_KEEPS = 510_000;

  private final CheckedCatalog catalog = new CheckedCatalog();
  private final Scenario s = new Scenario(catalog, 3);

  @Test
  void aKeyStandsForItsFirstJobFor24Hours() {
    long id = recorded(submit("a", "k")).id();
    assertThat(((Admission.Repeated) submit("a", "k")).job().id()).isEqualTo(id);
    assertThatThrownBy(() -> submit("b", "k")).hasMessageContaining("different statement");

    catalog.call(new JobCommand.Finish(id, s.coordinator, Figures.NONE));
    catalog.now += JobKeys.LIFE_MS;
    assertThat(((Admission.Repeated) submit("a", "k")).job().state()).isEqualTo(JobState.DONE);
    catalog.now++;
    assertThat(recorded(submit("b", "k")).id()).isGreaterThan(id);
  }

  @Test
  void aKeyDoesNotExpireWhileClocksDisagree() {
    long start = catalog.now;
    long dayAndMore = JobKeys.LIFE_MS + 3_600_000;
    // It ends while one of the two clocks that are left is far behind.
    catalog.now = start - dayAndMore;
    catalog.doubt = dayAndMore;
    s.cancel(recorded(submit("a", "k")).id());

    catalog.now = start + dayAndMore;
    assertThat(submit("a", "k")).isInstanceOf(Admission.Repeated.class);

    catalog.now = start;
    catalog.doubt = 0;
    assertThat(submit("a", "k")).isInstanceOf(Admission.Repeated.class);
    assertThat(recorded(submit("b", "l")).submittedAt()).isEqualTo(start);
  }

  @Test
  void longStatementsAreKeptWholeOnlyWithinABudget() {
    Scenario fast = new Scenario(new InMemoryCatalog(InstantSource.fixed(Instant.EPOCH)), 0);
    String text = "x".repeat(Submission.MAX_CHARS);
    Function<String, Job> submit =
        sql ->
            recorded(
                fast.catalog.call(
                    new JobCommand.Submit(
                        fast.submission(sql, Optional.empty()), Optional.empty())));
    List<Job> jobs = Stream.generate(() -> submit.apply(text)).limit(100).toList();

    assertThat(jobs.stream().filter(job -> !job.submission().abridged()))
        .hasSize((int) (JobBook.ABRIDGE_BEYOND_CHARS / text.length()));
    assertThat(submit.apply("short").submission().abridged()).isFalse();
    assertThat(fast.catalog.allJobs())
        .allMatch(job -> job.submission().chars() <= Submission.SHOWN_CHARS);
    jobs.forEach(job -> fast.cancel(job.id()));
    assertThat(submit.apply(text).submission().abridged()).isFalse();
  }

  @Test
  void aRefusedJobsKeyMayBeUsedAgain() {
    Job refused =
        recorded(catalog.call(new JobCommand.Refuse(s.submission("a", Optional.of("k")), FAILURE)));
    assertThat(refused.state()).isEqualTo(JobState.REFUSED);
    assertThat(recorded(submit("a", "k")).state()).isEqualTo(JobState.QUEUED);
  }

  @Test
  void refusalsInOneEntryAreEachAnsweredAsIfAlone() {
    Job holder = recorded(submit("a", "held"));
    List<Optional<Admission>> answers =
        catalog.call(
            new JobCommand.Arrivals(
                List.of(
                    new JobCommand.Refuse(s.submission("a", Optional.of("held")), FAILURE),
                    new JobCommand.Refuse(s.submission("other", Optional.of("held")), FAILURE),
                    new JobCommand.Refuse(s.submission("a", Optional.of("free")), FAILURE))));
    assertThat(answers.get(0)).contains(new Admission.Repeated(holder));
    assertThat(answers.get(1)).isEmpty();
    assertThat(recorded(answers.get(2).orElseThrow()).state()).isEqualTo(JobState.REFUSED);
  }

  @Test
  void findEndedJobsListsOnlyJobsThatHaveEnded() {
    long waiting = recorded(submit("a", "k")).id();
    Job ended =
        catalog.call(
            new JobCommand.Finish(recorded(submit("b", "l")).id(), s.coordinator, Figures.NONE));
    assertThat(catalog.call(new Query.FindEnded(List.of(waiting, ended.id(), ended.id(), -1L))))
        .isEqualTo(Map.of(ended.id(), Optional.of(ended), -1L, Optional.empty()));
  }

  @Test
  void keysOutliveTheBoundedHistory() {
    Scenario fast = new Scenario(new InMemoryCatalog(InstantSource.fixed(Instant.EPOCH)), 0);
    Function<Optional<String>, Admission> submit =
        key ->
            fast.catalog.call(new JobCommand.Submit(fast.submission("a", key), Optional.empty()));
    long id = recorded(submit.apply(Optional.of("k"))).id();
    fast.cancel(id);
    for (int i = 0; i < MORE_THAN_THE_HISTORY_KEEPS; i++) {
      fast.cancel(recorded(submit.apply(Optional.empty())).id());
    }

    assertThat(fast.catalog.allJobs().findFirst().orElseThrow().id()).isGreaterThan(id);
    Job first = ((Admission.Repeated) submit.apply(Optional.of("k"))).job();
    assertThat(first.id()).isEqualTo(id);
    assertThat(first.failure().map(Failure::state)).contains(FAILURE.state());
  }

  @Test
  void aKeyAnswersForItsJobWhenTheHistoryNoLongerHasIt() {
    long id = recorded(submit("a", "k")).id();
    s.cancel(id);
    CatalogImage image = catalog.state.image();
    HistoryImage onlyKeys =
        HistoryImage.of(new JobHistory(HistoryImage.EMPTY), new JobKeys(image.history));
    catalog.state =
        new CatalogState(new CatalogImage(image.head, image.unfinished, onlyKeys, image.lineages));

    assertThat(catalog.allJobs()).isEmpty();
    Job first = ((Admission.Repeated) submit("a", "k")).job();
    assertThat(first.id()).isEqualTo(id);
    assertThat(first.failure().map(Failure::state)).contains(FAILURE.state());
  }

  @Test
  void aPlanGoesStaleEvenIfItsTableIsMadeAgainAlike() {
    s.write("t", w(0), w(1));
    Intent planned = s.intent("out", "t");
    s.commit(s.start("t"), new Change.Drop());
    s.write("t", w(0), w(1));

    assertThat(s.begin(recorded(submit("a", "k")).id(), 1, planned))
        .isEqualTo(new Beginning.Stale(List.of("t")));
  }

  @Test
  void aLaterTurnFencesTheAttemptAndIsNotUndoneByALateBegin() {
    Scenario.Running first = s.start("t");
    var second = (Beginning.Begun) s.begin(first.job(), 1, s.intent("t"));

    assertThat(s.begin(first.job(), 0, s.intent("t"))).isInstanceOf(Beginning.Superseded.class);
    assertThat(s.commit(first, new Change.Create(loose()))).isInstanceOf(Publication.Fenced.class);
    assertThat(
            s.commit(
                new Scenario.Running(first.job(), second.attempt(), second),
                new Change.Create(loose())))
        .isInstanceOf(Publication.Published.class);
  }

  @Test
  void ofAbortAndCommitTheFirstWins() {
    Scenario.Running aborted = s.start("a");
    Scenario.Running committed = s.start("b");
    s.cancel(aborted.job());
    s.commit(committed, new Change.Create(loose()));

    assertThat(s.commit(aborted, new Change.Create(loose())))
        .isInstanceOf(Publication.Fenced.class);
    assertThat(s.cancel(committed.job()).state()).isEqualTo(JobState.DONE);
    assertThat(catalog.allTables().map(summary -> summary.table().name())).containsExactly("b");
  }

  @Test
  void jobsAreTakenOverOnlyFromDeadCoordinatorsAndTheirAttemptsAreFenced() {
    Scenario.Running job = s.start("t");
    CoordinatorId heir = s.coordinator("c1");
    assertThat(catalog.call(new JobCommand.TakeOver(heir, 10))).isEmpty();

    catalog.call(new NodeCommand.DeclareCoordinatorDead(s.coordinator));
    assertThat(catalog.call(new JobCommand.TakeOver(heir, 10)))
        .extracting(Job::state)
        .containsExactly(JobState.QUEUED);
    assertThat(s.commit(job, new Change.Create(loose()))).isInstanceOf(Publication.Fenced.class);
    assertThat(s.begin(job.job(), 5, s.intent("t"))).isInstanceOf(Beginning.Superseded.class);
    assertThat(
            catalog
                .call(
                    new JobCommand.Abort(
                        job.job(),
                        Optional.of(s.coordinator),
                        JobState.FAILED,
                        FAILURE,
                        Figures.NONE))
                .ended())
        .isFalse();
    assertThat(submit("a", "k")).isEqualTo(new Admission.Disowned());
    assertThat(catalog.call(new Query.ListLiveAttempts()).hasEnded(job.attempt())).isTrue();
    assertThat(catalog.call(new JobCommand.Begin(job.job(), heir, 0, s.intent("t"))))
        .isInstanceOf(Beginning.Begun.class);
  }

  private Admission submit(String text, String key) {
    return catalog.call(
        new JobCommand.Submit(s.submission(text, Optional.of(key)), Optional.empty()));
  }

  private static Job recorded(Admission admission) {
    return ((Admission.Recorded) admission).job();
  }
}
