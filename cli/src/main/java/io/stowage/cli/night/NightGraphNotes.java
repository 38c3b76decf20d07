package io.stowage.cli.night;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.GZIPOutputStream;

/**
 * Leaves a run's graph in {@code system.jobs} for the console, where it is kept and shown as the
 * night's jobs are. It is compressed JSON, in the texts of queries under the keys {@code
 * NAME/graph/RUN/0} and so on. The part 0 is sent last.
 */
public final class NightGraphNotes {
  /** {@code system.jobs} shows 4,096 characters of a statement. */
  private static final int PART_CHARS = 4000;

  private NightGraphNotes() {}

  public static void leave(NightPlan plan, int concurrency, RetryingJobSubmitter cluster)
      throws IOException {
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
    }
    List<String> parts =
        Splitter.fixedLength(PART_CHARS)
            .splitToList(Base64.getEncoder().encodeToString(bytes.toByteArray()));
    String prefix = "%s/graph/%08x/".formatted(plan.name(), ThreadLocalRandom.current().nextInt());
    for (int part = parts.size() - 1; part >= 0; part--) {
      cluster.note(prefix + part, parts.get(part));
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
