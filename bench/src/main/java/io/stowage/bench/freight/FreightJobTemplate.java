package io.stowage.bench.freight;

import io.stowage.bench.workload.WorkloadJob;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A freight job whose parameters are not chosen yet.
 *
 * @param reuse how many of its large moves the stored layouts can save: all, some or none
 */
record FreightJobTemplate(SqlFileSection section, String reuse) {
  private static final int SHORTEST_PERIOD_DAYS = 28;
  private static final int LAST_DAY_CHOICES = 14;

  static List<FreightJobTemplate> all() {
    return Stream.of("all", "some", "none")
        .flatMap(
            reuse ->
                SqlFileSection.readAll("jobs-reusing-" + reuse + ".sql").stream()
                    .map(section -> new FreightJobTemplate(section, reuse)))
        .toList();
  }

  /** A second set, of everyday wordings that a plan can make far dearer than they need be. */
  static List<FreightJobTemplate> everyday() {
    return SqlFileSection.readAll("jobs-everyday.sql").stream()
        .map(
            section ->
                new FreightJobTemplate(section, section.settings().getOrDefault("reuses", "some")))
        .toList();
  }

  String name() {
    return section.name();
  }

  /** The templates whose output this one reads. */
  List<String> inputs() {
    return SqlTemplatePlaceholder.in(section.sql()).stream()
        .filter(placeholder -> placeholder.name().equals("output"))
        .map(SqlTemplatePlaceholder::arguments)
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
  WorkloadJob instantiate(String prefix, double rarity, Random random) {
    LocalDate to =
        FreightTables.FIRST_DAY.plusDays(FreightTables.DAYS - random.nextInt(LAST_DAY_CHOICES));
    LocalDate from =
        to.minusDays((long) Math.min(FreightTables.DAYS, SHORTEST_PERIOD_DAYS / (1 - rarity)));
    return instantiate(prefix, from, to, random);
  }

  WorkloadJob instantiate(String prefix, LocalDate from, LocalDate to, Random random) {
    String query =
        SqlTemplatePlaceholder.fill(
            section.sql(),
            placeholder ->
                switch (placeholder.name()) {
                  case "from" -> "DATE '" + from + "'";
                  case "to" -> "DATE '" + to + "'";
                  case "between" ->
                      Long.toString(
                          placeholder.number(0)
                              + random.nextInt(
                                  (int) (placeholder.number(1) - placeholder.number(0) + 1)));
                  case "pick" ->
                      "'"
                          + placeholder.words(0).get(random.nextInt(placeholder.words(0).size()))
                          + "'";
                  case "output" -> prefix + placeholder.arguments();
                  default -> throw placeholder.unknown();
                });
    List<String> inputs = inputs().stream().map(input -> prefix + input).toList();
    return new WorkloadJob(
        prefix + name(),
        name(),
        "reuses " + reuse,
        section.layout(),
        query,
        section.ordered(),
        inputs);
  }
}
