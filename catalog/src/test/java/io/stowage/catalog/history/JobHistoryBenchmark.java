package io.stowage.catalog.history;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.stage.TaskCounters;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Writes the backup of a catalog that has run keyed jobs at 9,000 an hour and then refused a flood,
 * for {@code scripts/large-history}: {@code JOBS STATEMENTS_PER_JOB BACKUP SQL_FILE...}.
 */
final class JobHistoryBenchmark {
  private static final long MILLIS_PER_JOB = 400;
  private static final int REFUSALS = 200_000;
  private static final Pattern GAP = Pattern.compile("\\$\\{[^}]*}");

  private final Random random = new Random(1);
  private final CatalogState state = new CatalogState();
  private final List<String> templates;
  private final int statementsPerJob;
  private final CoordinatorId coordinator;

  private JobHistoryBenchmark(List<String> templates, int statementsPerJob) {
    this.templates = templates;
    this.statementsPerJob = statementsPerJob;
    coordinator =
        state.apply(
            new MembershipCatalogCommand.RegisterCoordinator(
                "coordinator-0", NodeAddress.loopback(1), "m", "t"),
            CatalogTime.exactly(0));
  }

  static void main(String[] args) throws IOException {
    List<String> templates = new ArrayList<>();
    for (String file : List.of(args).subList(3, args.length)) {
      templates.addAll(List.of(Files.readString(Path.of(file)).split(";\n")));
    }
    new JobHistoryBenchmark(templates, Integer.parseInt(args[1]))
        .run(Integer.parseInt(args[0]), Path.of(args[2]));
  }

  private void run(int jobs, Path backup) throws IOException {
    long end = System.currentTimeMillis();
    long chars = 0;
    long started = System.nanoTime();
    for (int n = 0; n < jobs; n++) {
      CatalogTime now = CatalogTime.exactly(end - (jobs - n) * MILLIS_PER_JOB);
      JobSubmission submission = submission(n);
      chars += submission.text().length();
      var intent = Optional.of(new JobReadWriteSet(List.of(), Optional.empty()));
      var recorded =
          (SubmitReply.Recorded) state.apply(new JobCatalogCommand.Submit(submission, intent), now);
      state.apply(new JobCatalogCommand.Finish(recorded.job().id(), coordinator, figures()), now);
    }
    IO.println(
        "%,d jobs of %,d characters: %d us each"
            .formatted(jobs, chars / jobs, (System.nanoTime() - started) / 1000 / jobs));
    for (int n = 0; n < REFUSALS; n++) {
      state.apply(
          new JobCatalogCommand.Refuse(submission(jobs + n), CatalogTestDriver.FAILURE),
          CatalogTime.exactly(end));
    }
    ManagementFactory.getMemoryMXBean().gc();
    IO.println(
        "heap: %d MB"
            .formatted(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20));
    started = System.nanoTime();
    var image = state.image();
    IO.println("taking an image: %d us".formatted((System.nanoTime() - started) / 1000));
    CatalogImageFile.write(image, backup);
    IO.println(
        "writing it: %d ms, %d MB"
            .formatted((System.nanoTime() - started) / 1_000_000, Files.size(backup) >> 20));
  }

  private JobSubmission submission(int n) {
    String target = "report_%d_%d".formatted(random.nextInt(300), n);
    StringBuilder text = new StringBuilder("CREATE TABLE " + target + " AS ");
    for (int i = 0; i < statementsPerJob; i++) {
      String template = templates.get(random.nextInt(templates.size()));
      text.append(
          GAP.matcher(template)
              .replaceAll(_ -> "'" + LocalDate.ofEpochDay(random.nextInt(20_000)) + "'"));
    }
    byte[] digest = new byte[12];
    random.nextBytes(digest);
    return new JobSubmission(
        UUID.randomUUID().toString(),
        coordinator,
        Optional.of("night-" + n),
        SubmissionFingerprint.ofStatement(Base64.getEncoder().encodeToString(digest)),
        "admin",
        0,
        text.toString(),
        List.of(),
        false,
        Map.of("planner", "aware", "broadcast", "true", "engine", "native"),
        Optional.of(target),
        Optional.empty());
  }

  private JobMetrics figures() {
    var counters = new TaskCounters(large(), large(), 0, large(), large(), large(), large());
    return new JobMetrics(
        random.nextInt(1000),
        random.nextInt(100),
        random.nextInt(100_000),
        counters,
        large(),
        0,
        0,
        2,
        1,
        large(),
        0,
        0,
        0,
        600,
        Optional.empty(),
        Optional.empty(),
        1);
  }

  private long large() {
    return random.nextLong(1L << 34);
  }
}
