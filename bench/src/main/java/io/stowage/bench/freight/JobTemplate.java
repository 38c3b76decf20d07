package io.stowage.bench.freight;

import io.stowage.bench.workload.Job;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A freight job whose parameters are not chosen yet.
 *
 * @param reuse how many of its large moves the stored layouts can save: all, some or none
 */
record JobTemplate(Section section, String reuse) {
  private static final int SHORTEST_PERIOD_DAYS = 28;
  private static final int LAST_DAY_CHOICES = 14;

  static List<JobTemplate> all() {
    return Stream.of("all", "some", "none")
        .flatMap(
            reuse ->
                Section.readAll("jobs-reusing-" + reuse + ".sql").stream()
                    .map(section -> new JobTemplate(section, reuse)))
        .toList();
  }

  String name() {
    return section.name();
  }

  /** The templates whose output this one reads. */
  List<String> inputs() {
    return Placeholder.in(section.sql()).stream()
        .filter(gap -> gap.name().equals("output"))
        .map(Placeholder::arguments)
        .distinct()
        .toList();
  }

  /**
   * A job that looks back from a recent day, so that the periods of a job and its inputs overlap.
   *
   * @param prefix shared with the jobs that it reads
   * @param rarity from 0 to 1: its place in a Pareto distribution of periods, from four weeks to
   *     the whole year
   */
  Job instantiate(String prefix, double rarity, Random random) {
    LocalDate to =
        FreightTables.FIRST_DAY.plusDays(FreightTables.DAYS - random.nextInt(LAST_DAY_CHOICES));
    LocalDate from =
        to.minusDays((long) Math.min(FreightTables.DAYS, SHORTEST_PERIOD_DAYS / (1 - rarity)));
    String query =
        Placeholder.fill(
            section.sql(),
            gap ->
                switch (gap.name()) {
                  case "from" -> "DATE '" + from + "'";
                  case "to" -> "DATE '" + to + "'";
                  case "between" ->
                      Long.toString(
                          gap.number(0)
                              + random.nextInt((int) (gap.number(1) - gap.number(0) + 1)));
                  case "pick" -> "'" + gap.words(0).get(random.nextInt(gap.words(0).size())) + "'";
                  case "output" -> prefix + gap.arguments();
                  default -> throw gap.unknown();
                });
    List<String> inputs = inputs().stream().map(input -> prefix + input).toList();
    return new Job(
        prefix + name(),
        name(),
        "reuses " + reuse,
        section.layout(),
        query,
        section.ordered(),
        inputs);
  }
}
