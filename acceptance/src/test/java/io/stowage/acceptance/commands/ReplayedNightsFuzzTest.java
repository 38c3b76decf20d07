package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs single nights of a series again, in any order, while deliveries share a table or a file and
 * history ends. Each night appends a digit to one number. That must always show what each night was
 * last given in a run of its own, and each night's stamp must keep its time and its random value,
 * unless that night runs by itself. {@code -DreplayedNights=N -DfirstReplayedNight=SEED} runs
 * others.
 */
final class ReplayedNightsFuzzTest {
  private static final int ROUNDS = 10;
  private static final int MOST_DAYS = 4;

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  private final Random random = new Random(0);

  static IntStream seeds() {
    int first = Integer.getInteger("firstReplayedNight", 0);
    return IntStream.range(first, first + Integer.getInteger("replayedNights", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachNightKeepsWhatItWasGiven(int seed, @TempDir Path folder) throws Exception {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    var nights = NightSeriesTestbed.in(cluster, folder);
    String layout = pick("", "UNPARTITIONED SUBPARTITIONED BY (day)");
    nights.execute(
        """
        CREATE TABLE balance (day int %s, digits text) %s; INSERT INTO balance VALUES (0, '');
        CREATE TABLE loads (day int, k int) %2$s; CREATE TABLE stage (k int);
        CREATE TABLE stamps (day int, k int, at timestamptz DEFAULT now(), id uuid DEFAULT gen_random_uuid())"""
            .formatted(pick("", "PRIMARY KEY"), layout));
    String input = pick("delivery", "read_csv('@/all.csv')", "read_csv('@/${DAY}.csv')");
    String text = drawText(input);
    var story = new StringBuilder("the seed %d\n%s".formatted(seed, text));
    Map<Integer, Integer> given = new TreeMap<>();
    Map<String, String> stamps = new HashMap<>();
    List<String> endings = new ArrayList<>();
    int strangers = 0;
    for (int round = 0; round < ROUNDS; round++) {
      boolean isNew = given.size() < 2 || (given.size() < MOST_DAYS && random.nextInt(3) == 0);
      int day = isNew ? given.size() + 1 : 1 + random.nextInt(given.size());
      int k = !isNew && random.nextInt(3) == 0 ? given.getOrDefault(day, 0) : random.nextInt(10);
      nights.deliver(input.contains("all") ? "all.csv" : day + ".csv", k);
      nights.execute("CREATE OR REPLACE TABLE delivery AS SELECT %d AS k".formatted(k));
      story.append("\nthe day %d gets %d".formatted(day, k));
      if (random.nextInt(4) == 0) {
        nights.execute(
            "INSERT INTO %s VALUES (%d, NULL)"
                .formatted(pick("loads", "balance"), 100 + ++strangers));
        story.append(", and somebody appends a row");
      }
      if (random.nextInt(8) == 0) {
        String table = pick("delivery", "balance", "loads", "stage");
        nights.endHistoryOf(table);
        story.append(", and the history of %s ends".formatted(table));
      }

      ExternalProcessRun run = nights.run(day, text);
      story.append('\n').append((run.out() + run.err()).replace(nights.folder() + "/", ""));
      assertThat(run.exit() == 0 || (!isNew && run.out().contains("] stale")))
          .as("%s", story)
          .isTrue();
      assertThat(run.out()).as("%s", story).doesNotContain("] failed");
      for (int earlier = 1; earlier < day; earlier++) {
        assertThat(run.out()).as("%s", story).doesNotContain(") of day%d: ".formatted(earlier));
      }
      // The job that edits the number may be done although a later one is stale.
      if (run.exit() == 0 || run.out().matches("(?s).*] done balance [^\n]*\\): \\d+ rows.*")) {
        given.put(day, k);
      }
      endings.add(isNew ? "new" : run.exit() == 0 ? "mended" : "stale");
      assertThat(nights.column("SELECT digits FROM balance WHERE day = 0"))
          .as("%s", story)
          .containsExactly(given.values().stream().map(String::valueOf).reduce("", String::concat));
      assertThat(
              nights.column(
                  "SELECT day FROM balance WHERE day > 100 UNION ALL SELECT day FROM loads WHERE day > 100"))
          .as("%s", story)
          .hasSize(strangers);
      if (!run.out().contains(") of day")) {
        stamps.remove(String.valueOf(day));
      }
      for (String stamp : nights.column("SELECT day || ' ' || at || ' ' || id FROM stamps")) {
        assertThat(stamps.computeIfAbsent(stamp.substring(0, 1), _ -> stamp))
            .as("%s", story)
            .isEqualTo(stamp);
      }
    }
    System.out.printf("replayed night %d: %s%n", seed, String.join(" ", endings));
    if (Boolean.getBoolean("stories")) {
      System.out.println(story);
    }
  }

  private String drawText(String input) {
    String append = "UPDATE balance SET digits = digits || (%s) WHERE day = 0;\n";
    String rows = "SELECT k FROM " + input;
    String stamp =
        "INSERT INTO stamps (day, k) VALUES (${DAY}, (SELECT max(length(digits)) FROM balance));\n";
    String ofStage = append.formatted("TABLE stage");
    return pick(
            append.formatted(rows),
            "CREATE OR REPLACE TABLE stage AS " + rows + ";\n" + ofStage,
            "TRUNCATE stage;\nINSERT INTO stage " + rows + ";\n" + ofStage,
            "INSERT INTO stage " + rows + ";\n" + ofStage + "TRUNCATE stage;\n",
            "INSERT INTO loads SELECT ${DAY}, k FROM %s;\n".formatted(input)
                + append.formatted("SELECT k FROM loads WHERE day = ${DAY}"))
        + pick("", stamp, stamp + "UPDATE stamps SET k = k + 1;\n");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
