package io.stowage.bench.arrivals;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects the jobs' outcomes, and writes each to a file as a line of JSON as soon as it is known.
 * So a night that is cut short still tells what became of the jobs that had ended.
 */
final class VerdictLog implements Closeable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Writer out;
  private final Consumer<String> progress;
  private final List<JobArrivalOutcome> outcomes = new ArrayList<>();

  /** {@code progress} is told at once of each job that is not right. */
  VerdictLog(Path file, Consumer<String> progress) throws IOException {
    out = Files.newBufferedWriter(file);
    this.progress = progress;
  }

  synchronized void add(JobArrivalOutcome outcome) {
    outcomes.add(outcome);
    if (outcome.problem() != null) {
      progress.accept("%s %s: %s".formatted(outcome.verdict(), outcome.job(), outcome.problem()));
    }
    try {
      out.append(JSON.writeValueAsString(outcome)).append('\n').flush();
    } catch (IOException e) {
      progress.accept("The verdict on %s could not be written: %s".formatted(outcome.job(), e));
    }
  }

  synchronized List<JobArrivalOutcome> outcomes() {
    return List.copyOf(outcomes);
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
