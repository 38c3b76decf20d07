package io.stowage.cli.night;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Keeps the record of one run up to date, and shows the catalog that its command is alive. */
final class RunReporter implements AutoCloseable {
  private static final int PAGE_CHARS = 300_000;
  private static final int CHARS_PER_STEP = 400;
  private static final int LONGEST_SCRIPT = 1 << 18;

  private final RetryingJobSubmitter cluster;
  private final Night night;
  private final NightCall.RunId run;
  private final Queue<NightCall.StepEnding> endings = new ConcurrentLinkedQueue<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread reports;
  private volatile boolean isLate;
  private boolean isListed;

  /** {@code notices} is told once if the deadline passes, by another thread. */
  RunReporter(RetryingJobSubmitter cluster, Night night, Consumer<String> notices) {
    this.cluster = cluster;
    this.night = night;
    run = new NightCall.RunId(night.id(), night.run());
    reports =
        Thread.ofVirtual()
            .start(
                () -> {
                  while (!Uninterruptibles.awaitUninterruptibly(closed, Night.REPORT_INTERVAL)) {
                    if (!isLate && night.isLateAt(Instant.now().toEpochMilli())) {
                      isLate = true;
                      notices.accept("The deadline has passed, and the night is still running");
                    }
                    report("");
                  }
                });
  }

  /** Call it before any step is sent. */
  void list(NightPlan plan) {
    isListed = plan.listing().isRecorded();
    if (!isListed) {
      return;
    }
    List<NightCall.ListedStep> all = new ArrayList<>();
    for (NightStep step : plan.steps().withdrawnSteps()) {
      if (!step.progress().state().equals(NightStep.WITHDRAWN)) {
        all.add(
            new NightCall.ListedStep(
                step.id(), step.plan(), NightStep.WITHDRAWN, "", Optional.empty()));
      }
    }
    for (NightMember step : plan.steps().members()) {
      Optional<String> script =
          step.recorded.isPresent()
              ? Optional.empty()
              : Optional.of(step.job().script()).filter(text -> text.length() <= LONGEST_SCRIPT);
      String state =
          plan.refusalOf(step)
              .map(it -> it.ending().word())
              .orElse(plan.decisions().runs(step) ? NightStep.WAITING : NightStep.DONE);
      all.add(
          new NightCall.ListedStep(step.id.step(), step.plan, state, plan.reasonOf(step), script));
    }
    long chars = 0;
    for (int first = 0, next = 0; next < all.size(); ) {
      NightCall.ListedStep step = all.get(next++);
      chars +=
          CHARS_PER_STEP
              + step.script().map(String::length).orElse(0)
              + Long.BYTES * (step.plan().after().size() + 4L * step.plan().names().size());
      if (chars > PAGE_CHARS || next == all.size()) {
        var _ = cluster.call(new NightCall.PutSteps(run, List.copyOf(all.subList(first, next))));
        first = next;
        chars = 0;
      }
    }
  }

  /** The catalog sees for itself that a write is done. */
  void noteEnded(NightMember step, JobGraphRunner.Result result) {
    boolean isNews =
        result.ending() == JobGraphRunner.JobEndState.DONE
            ? !step.job().isWrite() || step.job().key().isPresent()
            : result.ending() != JobGraphRunner.JobEndState.DONE_EARLIER;
    if (isNews && isListed && step.own.isPresent()) {
      endings.add(
          new NightCall.StepEnding(step.id.step(), result.ending().word(), result.detail()));
    }
  }

  /** Returns false if another run has begun, or the cluster is out of reach. */
  @CanIgnoreReturnValue
  boolean report(String outcome) {
    try {
      do {
        List<NightCall.StepEnding> some =
            Stream.generate(endings::poll)
                .limit(PAGE_CHARS / CHARS_PER_STEP)
                .takeWhile(Objects::nonNull)
                .toList();
        var _ = cluster.call(new NightCall.ReportRun(run, some, endings.isEmpty() ? outcome : ""));
      } while (!endings.isEmpty());
      return true;
    } catch (StowageException _) {
      return false;
    }
  }

  /** By how much the night has missed its deadline so far. */
  Optional<Duration> lateness() {
    return night.terms().deadline().stream()
        .mapToObj(at -> Duration.between(Instant.ofEpochMilli(at), Instant.now()))
        .filter(Duration::isPositive)
        .findAny();
  }

  @Override
  public void close() {
    closed.countDown();
    Uninterruptibles.joinUninterruptibly(reports, Night.REPORT_INTERVAL);
  }
}
