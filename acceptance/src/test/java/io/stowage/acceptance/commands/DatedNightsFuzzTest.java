package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the same random files for several dates, as a backfill or as nights with names of their own,
 * and mends them after late files, corrections, new deliveries of a source and added dates. The
 * exit code 0 for all dates must mean the tables that one session gets from the dates in their
 * order. {@code -DdatedNights=N -DfirstDatedNight=SEED} runs others. Each prints how its rounds
 * have ended, and with {@code -Dstories} all that happened.
 */
final class DatedNightsFuzzTest {
  private static final int USUAL_SEEDS = 10;
  private static final int ROUNDS = 4;
  private static final int MOST_DAYS = 3;
  private static final int[] ONCE_FAILED = {30, 57, 101, 145, 153, 428, 16074};
  private static final String NIGHT = "night";
  private static final String REFERENCE = "reference";
  private static final AtomicInteger finishedSeeds = new AtomicInteger();

  /** Rounds that were done with other rows than an earlier round of the same dates. */
  private static final AtomicInteger mendedRounds = new AtomicInteger();

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  private final Random random = new Random(0);

  private final List<String> jobs = new ArrayList<>();
  private final StringBuilder story = new StringBuilder();
  private final NightFaults faults = new NightFaults(cluster, story);
  private boolean isBackfill;
  private int firstDay = 1;
  private int lastDay;
  private int rate = 1;
  private int delivery = 1;

  /** How many of the jobs the first of the two files has. */
  private int cut;

  static IntStream seeds() {
    int first = Integer.getInteger("firstDatedNight", 0);
    return IntStream.concat(
        IntStream.of(ONCE_FAILED),
        IntStream.range(first, first + Integer.getInteger("datedNights", USUAL_SEEDS)));
  }

  /** Any one round may be stale, so a run of a few seeds need not mend anything. */
  @AfterAll
  static void someRoundsAreMended() {
    System.out.printf("dated nights: %s rounds mended%n", mendedRounds);
    if (finishedSeeds.get() >= USUAL_SEEDS) {
      assertThat(mendedRounds).as("mended rounds").hasValueGreaterThanOrEqualTo(2);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theDatesEndAsInTheirOrderOrSaySo(int seed) throws Exception {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    faults.setSeed(seed);
    isBackfill = random.nextBoolean();
    firstDay = isBackfill && random.nextInt(4) == 0 ? 2 : 1;
    lastDay = 2 + random.nextInt(2);
    story.append("the seed ").append(seed);
    cluster.execute(spell("CREATE LOCATION here '@'", NIGHT));
    drawJobs(new DatedNightStatements(random, seed % 3 > 0));
    createTables(NIGHT);
    int lateDay = random.nextInt(3) == 0 ? 1 + random.nextInt(lastDay) : 0;
    for (int day = 1; day <= MOST_DAYS; day++) {
      if (day != lateDay) {
        deliverFile(day);
      }
    }
    List<String> endings = new ArrayList<>();
    Map<String, Map<String, List<String>>> contentsByDates = new HashMap<>();
    for (int round = 0; round < ROUNDS; round++) {
      faults.disturbTables(NIGHT);
      faults.maybeKill(
          isBackfill ? "january@" + date(firstDay) : "day" + firstDay,
          CommandTestbed.jobsIn(files(), Map.of("DAY", date(firstDay))));
      String ending = runAllDates();
      assertThat(lateDay != 0 || !ending.equals("failed"))
          .as("only a late file fails a job: %s", story)
          .isTrue();
      if (ending.equals("done")) {
        compareWithOneSession();
        Map<String, List<String>> now = contents(NIGHT);
        var before = contentsByDates.put(firstDay + ".." + lastDay, now);
        if (before != null && !before.equals(now)) {
          mendedRounds.incrementAndGet();
        }
      }
      endings.add(ending);
      if (lateDay == 0 || random.nextInt(3) == 0) {
        disturb();
      }
      if (lateDay != 0) {
        deliverFile(lateDay);
        lateDay = 0;
      }
    }
    finishedSeeds.incrementAndGet();
    System.out.printf("dated night %d: %s%n", seed, String.join(" ", endings));
    if (Boolean.getBoolean("stories")) {
      System.out.println(story);
    }
  }

  private void drawJobs(DatedNightStatements statements) {
    jobs.addAll(statements.preparation());
    List<String> targets = new ArrayList<>(DatedNightStatements.KEPT);
    if (statements.isTame()) {
      targets.removeLast();
    }
    Collections.shuffle(targets, random);
    List<String> inputs =
        new ArrayList<>(List.of("read_csv('@/${DAY}.csv')", "#.rates", "#.source"));
    for (String table : targets.subList(0, 2 + random.nextInt(2))) {
      List<String> readable = new ArrayList<>(inputs);
      if (random.nextInt(4) == 0) {
        readable.add(statements.pick(targets));
      }
      cut = jobs.size();
      jobs.addAll(statements.load(table, readable));
      inputs.addAll(List.of(table, table));
    }
    String ending = statements.ending(inputs);
    // The first run of a DELETE takes what it finds, and only dates give nights a place beforehand.
    if (random.nextBoolean() && (isBackfill || !ending.startsWith("DELETE"))) {
      jobs.add(ending);
    }
    story.append('\n').append(String.join("\n", jobs));
  }

  private void disturb() throws Exception {
    switch (random.nextInt(9)) {
      case 0, 1 -> execute("UPDATE #.rates SET k = " + ++rate);
      case 2, 3, 4 -> deliverFile(firstDay + random.nextInt(lastDay - firstDay + 1));
      case 5 -> {
        delivery++;
        execute("TRUNCATE #.source; " + sourceRows());
      }
      case 6 -> {
        int job = random.nextInt(jobs.size());
        String mark = DatedNightStatements.CORRECTABLE;
        jobs.set(job, jobs.get(job).replaceFirst("\\Q" + mark, mark + "1"));
        story.append("\ncorrected: ").append(jobs.get(job));
      }
      default -> {
        lastDay = firstDay == 1 ? MOST_DAYS : lastDay;
        firstDay = 1;
      }
    }
  }

  /** A night with a name of its own runs whatever has become of the one before it. */
  private String runAllDates() throws IOException {
    List<String> endings = new ArrayList<>();
    if (isBackfill) {
      endings.add(
          run("--night=january", "--backfill=DAY=%s..%s".formatted(date(firstDay), date(lastDay))));
    }
    for (int day = firstDay; day <= lastDay && !isBackfill; day++) {
      endings.add(run("--night=day" + day, "--param=DAY=" + date(day)));
    }
    return Stream.of("failed", "stale").filter(endings::contains).findFirst().orElse("done");
  }

  private String run(String night, String dates) throws IOException {
    ExternalProcessRun run =
        faults.stowage("run", night, dates, "--order=given", files().getFirst(), files().getLast());
    story.append('\n').append((run.out() + run.err()).replace(folder + "/", ""));
    if (run.exit() == 0) {
      return "done";
    }

    return run.out().contains("] failed") || !run.out().contains("] stale") ? "failed" : "stale";
  }

  private List<Path> files() throws IOException {
    return List.of(
        file("first.sql", jobs.subList(0, cut)),
        file("second.sql", jobs.subList(cut, jobs.size())));
  }

  private Path file(String name, List<String> some) throws IOException {
    return Files.writeString(folder.resolve(name), spell(String.join(";\n", some), NIGHT));
  }

  private void compareWithOneSession() throws Exception {
    createTables(REFERENCE);
    if (Files.exists(folder.resolve(REFERENCE))) {
      MoreFiles.deleteRecursively(folder.resolve(REFERENCE));
    }
    try (Connection session = cluster.connect();
        Statement statement = session.createStatement()) {
      for (int day = firstDay; day <= lastDay; day++) {
        for (String job : jobs) {
          statement.execute(spell(job, REFERENCE).replace("${DAY}", date(day)));
        }
      }
    }
    assertThat(contents(NIGHT)).as("%s", story).isEqualTo(contents(REFERENCE));
  }

  /** Leaves out the source, and the tables that only hand rows on. */
  private Map<String, List<String>> contents(String schema) throws SQLException {
    Map<String, List<String>> contents = new TreeMap<>();
    for (String table :
        Stream.concat(DatedNightStatements.KEPT.stream(), Stream.of("#.latest")).toList()) {
      contents.put(
          table, cluster.column("SELECT day || ' ' || k FROM " + table.replace("#", schema)));
    }
    return contents;
  }

  private void createTables(String schema) throws Exception {
    List<String> creations =
        new ArrayList<>(
            List.of(
                "DROP SCHEMA IF EXISTS # CASCADE",
                "CREATE SCHEMA #",
                "CREATE TABLE #.rates AS SELECT %d AS k".formatted(rate),
                "CREATE TABLE #.source (day date, k int) UNPARTITIONED SUBPARTITIONED BY (day)",
                "CREATE TABLE #.plain (day date, k int); CREATE TABLE #.latest CLONE #.plain",
                "CREATE TABLE #.a CLONE #.source; CREATE TABLE #.b CLONE #.a; CREATE TABLE #.c CLONE #.a",
                sourceRows()));
    jobs.stream()
        .filter(job -> job.matches("TRUNCATE .*_tidy"))
        .forEach(job -> creations.add(job.replace("TRUNCATE", "CREATE TABLE") + " CLONE #.plain"));
    for (String creation : creations) {
      cluster.execute(spell(creation, schema));
    }
  }

  private String sourceRows() {
    return "INSERT INTO #.source VALUES ('2000-01-01', 999), ('%s', 1%d), ('%s', 2%2$d)"
        .formatted(date(1), delivery, date(2));
  }

  private void deliverFile(int day) throws IOException {
    story.append("\nthe file of the day %d is delivered".formatted(day));
    Files.writeString(
        folder.resolve(date(day) + ".csv"), "k\n%d\n".formatted(1 + random.nextInt(999)));
  }

  private void execute(String statement) throws Exception {
    story.append('\n').append(statement);
    cluster.execute(spell(statement, NIGHT));
  }

  private static String date(int day) {
    return "2027-01-0" + day;
  }

  private String spell(String text, String schema) throws IOException {
    return text.replace("?", "DATE '${DAY}'")
        .replace("#", schema)
        .replace("@", folder.toRealPath().toString());
  }
}
