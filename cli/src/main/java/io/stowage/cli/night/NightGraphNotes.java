package io.stowage.cli.night;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.GZIPOutputStream;

/**
 * Leaves a run's graph in {@code system.jobs} for the console, where it is kept and shown as the
 * night's jobs are. It is compressed JSON, in the texts of queries under the keys {@code
 * NAME/graph/RUN/0} and so on. The part 0 is sent last.
 *
 * <p>Where a job's row does not tell how it has ended, a note under {@code
 * NAME/graph/RUN/job-7-ended} does.
 */
final class NightGraphNotes {
  /** {@code system.jobs} shows 4,096 characters of a statement. */
  private static final int PART_CHARS = 4000;

  private static final int DETAIL_CHARS = 1000;

  private final NightPlan plan;
  private final RetryingJobSubmitter cluster;
  private final String run = "%08x".formatted(ThreadLocalRandom.current().nextInt());
  private boolean hasGraph;

  NightGraphNotes(NightPlan plan, RetryingJobSubmitter cluster) {
    this.plan = plan;
    this.cluster = cluster;
  }

  static String prefixOf(String night) {
    return night + "/graph/";
  }

  /** As in {@link SendingLabel}. */
  String firstRun() {
    return plan.firstRun().isEmpty() && hasGraph ? run : plan.firstRun();
  }

  /** A transaction has no row under its key until it commits. */
  void noteStart(int job) {
    noteEvent(job, "begun", "running 0");
  }

  void noteEnd(int job, String state, long millis, String detail) {
    noteEvent(
        job,
        "ended",
        "%s %d %s".formatted(state, millis, Ascii.truncate(detail, DETAIL_CHARS, "...")));
  }

  private void noteEvent(int job, String event, String text) {
    if (hasGraph) {
      var _ =
          cluster.note(
              "%s%s/job-%d-%s".formatted(prefixOf(plan.name()), run, job, event),
              text,
              Optional.empty());
    }
  }

  /** Call it before any job runs. */
  void leaveGraph(int concurrency) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream compressed = new GZIPOutputStream(bytes)) {
      new ObjectMapper()
          .writeValue(
              compressed,
              Map.of(
                  "concurrency",
                  concurrency,
                  "jobs",
                  plan.jobs().stream().map(NightGraphNotes::describe).toList()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> parts =
        Splitter.fixedLength(PART_CHARS)
            .splitToList(Base64.getEncoder().encodeToString(bytes.toByteArray()));
    String prefix = prefixOf(plan.name()) + run + "/";
    for (int part = parts.size() - 1; part >= 0; part--) {
      hasGraph |= cluster.note(prefix + part, parts.get(part), Optional.empty());
    }
  }

  private static Map<String, Object> describe(NightPlan.PlannedNightJob job) {
    return Map.of(
        "title",
        job.step().job().title(),
        "key",
        job.key(),
        "action",
        job.action(),
        "reason",
        job.reason(),
        "ms",
        job.millis(),
        "after",
        job.step().awaited(),
        "needs",
        job.step().prerequisites());
  }
}
