package io.stowage.bench.arrivals;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.bench.night.Loading;
import io.stowage.bench.night.Outcome.Verdict;
import io.stowage.bench.systems.FallbackCheck;
import io.stowage.bench.systems.StowageOverJdbc;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench arrivals}. It exits with 0 only if every job published the right answer.
 */
@Command(
    name = "arrivals",
    description = "Sends freight jobs to a running cluster on a timetable, as many users.",
    showDefaultValues = true)
public final class Arrivals implements Callable<Integer> {
  private static final Duration BETWEEN_SAMPLES = Duration.ofSeconds(5);
  private static final String OUTPUTS = "arrival";

  @Spec CommandSpec command;

  @Parameters(paramLabel = "FILE", description = "What `references` wrote.")
  Path referencesFile;

  @Option(
      names = "--url",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The coordinators, with a login that may create users.")
  List<URI> urls;

  @Option(names = "--no-load", description = "The cluster has the tables already.")
  boolean noLoad;

  @Option(names = "--jobs", paramLabel = "N", description = "Jobs to send.")
  int jobs = 9_000;

  @Option(names = "--seconds", paramLabel = "N", description = "The time within which they arrive.")
  int seconds = 3_600;

  @Option(names = "--users", paramLabel = "N", description = "Users to send them as.")
  int users = 300;

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description =
          "The most jobs that are sent and unfinished. With --seconds 0 this finds the cluster's own pace.")
  int atOnce = 9_000;

  @Option(names = "--json", paramLabel = "FILE", description = "Also write every job's times.")
  @Nullable Path json;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    References references = References.read(referencesFile);
    try (var _ = new FallbackCheck(urls);
        StowageOverJdbc admin = new StowageOverJdbc(urls, "aware");
        Staff staff = Staff.hire(admin, urls, users)) {
      if (!noLoad) {
        Loading.loadAll(references.tables(), admin::load);
      }
      Account account = night(references, admin, staff);
      account.lines().forEach(command.commandLine().getOut()::println);
      if (json != null) {
        new ObjectMapper().writeValue(json.toFile(), account);
      }
      return account.count(Verdict.RIGHT) == jobs ? 0 : 1;
    }
  }

  private Account night(References references, StowageOverJdbc admin, Staff staff)
      throws InterruptedException, SQLException {
    long start = Instant.now().getEpochSecond();
    String prefix = OUTPUTS + start + "_";
    Driver driver = new Driver(references, references.jobs(prefix, jobs), staff.users(), atOnce);
    List<Health> changes = new ArrayList<>();
    try (ScheduledExecutorService watch = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          watch.scheduleWithFixedDelay(
              () -> look(driver, admin, changes), 0, BETWEEN_SAMPLES.toSeconds(), TimeUnit.SECONDS);
      driver.run(Duration.ofSeconds(seconds));
    }
    long workers = changes.stream().mapToLong(Health::workersUp).min().orElse(0);
    return new Account(start, driver.passages(), Account.totals(admin, prefix, workers), changes);
  }

  private void look(Driver driver, StowageOverJdbc admin, List<Health> changes) {
    try {
      Health health = Health.sample(driver.now(), admin, OUTPUTS);
      if (changes.isEmpty() || !health.isLike(changes.getLast())) {
        changes.add(health);
      }
      List<Passage> over = driver.passages();
      long right = over.stream().filter(passage -> passage.verdict() == Verdict.RIGHT).count();
      command.commandLine().getErr().printf("%d right of %d; %s%n", right, over.size(), health);
    } catch (SQLException e) {
      command.commandLine().getErr().println("The cluster's health is unknown: " + e.getMessage());
    }
  }
}
