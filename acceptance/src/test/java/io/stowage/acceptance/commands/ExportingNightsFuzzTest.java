package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a random night that exports into its own input, between corrected URLs, added and removed
 * steps, late files and failures. The exit code 0 must mean that each step has read the delivered
 * files and the exports of the steps before it, and no others. {@code -Dnights=N -DfirstNight=SEED}
 * runs other nights.
 */
final class ExportingNightsFuzzTest {
  private static final int RUNS = 4;

  /**
   * Writes one number: its id, plus the sum of the folder {@code in} if it reads that.
   *
   * @param target a table, or a file that ends in {@code .csv}
   */
  private record Step(int id, boolean reads, String target) {
    boolean exports() {
      return target.endsWith(".csv");
    }

    String sql() {
      String query =
          reads
              ? "SELECT sum(kg)::bigint + %d AS kg FROM read_csv('@/in/*.csv')".formatted(id)
              : "SELECT %d AS kg FROM ready".formatted(id);
      return exports()
          ? "COPY (%s) TO '@/%s' (HEADER)".formatted(query, target)
          : "CREATE OR REPLACE TABLE %s AS %s".formatted(target, query);
    }
  }

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  private final Random random = new Random(0);
  private final List<Step> steps = new ArrayList<>();
  private final StringBuilder story = new StringBuilder();
  private int lastId;
  private long delivered;

  static IntStream seeds() {
    int first = Integer.getInteger("firstNight", 0);
    return IntStream.range(first, first + Integer.getInteger("nights", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noStepReadsAnExportButThoseOfTheStepsBeforeIt(int seed) throws Exception {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    story.append("the seed ").append(seed);
    cluster.execute(inFolder("CREATE LOCATION here '@'"));
    Files.createDirectory(folder.resolve("in"));
    deliverFile();
    for (int count = 2 + random.nextInt(3); count > 0; count--) {
      steps.add(drawStep());
    }
    if (random.nextInt(3) == 0) {
      runAndCheck();
      disturb();
    }
    cluster.execute("CREATE TABLE ready AS SELECT 1");
    List<Integer> exits = new ArrayList<>();
    for (int run = 0; run < RUNS; run++) {
      exits.add(runAndCheck());
      disturb();
    }
    System.out.printf("exporting night %d: %s%n", seed, exits);
  }

  private Step drawStep() {
    int id = ++lastId;
    return new Step(id, random.nextInt(3) > 0, random.nextBoolean() ? drawUrl() : "t" + id);
  }

  private String drawUrl() {
    return (random.nextBoolean() ? "in/" : "") + "export" + ++lastId + ".csv";
  }

  private void deliverFile() throws Exception {
    Files.writeString(folder.resolve("in/delivery" + ++lastId + ".csv"), "kg\n1000\n");
    delivered += 1000;
    story.append("\na file is delivered");
  }

  private void disturb() throws Exception {
    int place = random.nextInt(steps.size());
    Step step = steps.get(place);
    switch (random.nextInt(6)) {
      case 0 -> deliverFile();
      case 1 -> steps.add(place + random.nextInt(2), drawStep());
      case 2 -> steps.set(place, drawStep());
      case 3 -> steps.set(place, new Step(++lastId, step.reads(), step.target()));
      default ->
          steps.replaceAll(it -> it.exports() ? new Step(it.id(), it.reads(), drawUrl()) : it);
    }
  }

  private int runAndCheck() throws Exception {
    String night = steps.stream().map(Step::sql).collect(Collectors.joining(";\n"));
    Path file = Files.writeString(folder.resolve("night.sql"), inFolder(night));
    ExternalProcessRun run = cluster.stowage("run", "--night=monday", file);
    story.append("\n%s\n%s%s".formatted(night, run.out(), run.err()));
    assertThat(run.exit()).as("%s", story).isIn(0, 1);
    if (run.exit() == 0) {
      long input = delivered;
      for (Step step : steps) {
        long expected = step.id() + (step.reads() ? input : 0);
        String source =
            step.exports() ? inFolder("read_csv('@/" + step.target() + "')") : step.target();
        assertThat(cluster.column("SELECT kg FROM " + source))
            .as("%s after %s", step.target(), story)
            .containsExactly(String.valueOf(expected));
        input += step.target().startsWith("in/") ? expected : 0;
      }
    }
    return run.exit();
  }

  private String inFolder(String text) throws Exception {
    return text.replace("@", folder.toRealPath().toString());
  }
}
