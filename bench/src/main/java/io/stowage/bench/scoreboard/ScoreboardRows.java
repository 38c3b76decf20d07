package io.stowage.bench.scoreboard;

import com.fasterxml.jackson.databind.JsonNode;
import io.stowage.bench.runner.NamedFigures;
import java.util.List;

/**
 * Picks the scoreboard's figures out of the benchmarks' JSON reports. Every row begins with its
 * main figure, the processor time of all nodes for a job, and the bytes for a job.
 */
final class ScoreboardRows {
  private static final String ROUND = "/rounds/0/turns/";
  private static final String ALONE = "/each_alone/turns/";

  private ScoreboardRows() {}

  static NamedFigures night(List<JsonNode> reports) {
    return rate(reports.getFirst());
  }

  /** The second command's workers have so little memory that its jobs spill. */
  static NamedFigures largeJobs(List<JsonNode> reports) {
    JsonNode tight = reports.getLast();
    return rate(reports.getFirst())
        .add("spilling_jobs_per_hour", number(tight, "/jobs_per_hour"))
        .add("spilling_cpu_ms_without_compilers", 1e3 * withoutCompilers(tight))
        .add("spilled_mb_per_job", number(tight, "/total/costs/spilled_bytes") / 1e6 / jobs(tight));
  }

  static NamedFigures besideDuckDb(List<JsonNode> reports) {
    JsonNode ours = reports.getFirst().at(ROUND + "aware/report");
    NamedFigures figures = rate(ours);
    for (String rival : List.of("duckdb", "duckdb_tables")) {
      JsonNode theirs = reports.getFirst().at(ROUND + rival);
      figures
          .add(
              "over_" + rival,
              number(ours, "/jobs_per_hour") / number(theirs, "/report/jobs_per_hour"))
          .add(rival + "_cpu_ms_per_job", 1e3 * number(theirs, "/cpu_seconds") / jobs(ours));
    }
    return figures;
  }

  static NamedFigures tpcds(List<JsonNode> reports) {
    JsonNode ours = reports.getFirst().at(ALONE + "aware/report");
    JsonNode theirs = reports.getFirst().at(ALONE + "duckdb/report");
    long overTwice =
        ours.path("templates")
            .propertyStream()
            .map(query -> "/templates/" + query.getKey() + "/costs/process_cpu_ms")
            .filter(cpu -> number(ours, cpu) > 2 * number(theirs, cpu))
            .count();
    return besideDuckDb(reports)
        .add("exchange_mb", number(ours, "/cluster/exchange_bytes") / 1e6)
        .add("queries_over_twice_the_cpu", (double) overTwice);
  }

  /** The bytes are the kernel's, with headers and control messages. */
  static NamedFigures cappedLinks(List<JsonNode> reports) {
    JsonNode report = reports.getFirst();
    return rate(report)
        .add("mb_per_job", perJob(report, "carried_bytes") / 1e6)
        .add("jobs_s", number(report, "/cluster/jobs_seconds"))
        .add("third_copies_after_s", number(report, "/cluster/copies_seconds"));
  }

  /** The time and the bytes, which are the kernel's, are those of the larger cluster. */
  static NamedFigures manyAgainstFew(List<JsonNode> reports) {
    JsonNode few = reports.getFirst();
    JsonNode many = reports.getLast();
    return new NamedFigures()
        .add("cpu_ratio", perJob(many, "cpu_seconds") / perJob(few, "cpu_seconds"))
        .add("cpu_ms_per_job", 1e3 * perJob(many, "cpu_seconds"))
        .add("mb_per_job", perJob(many, "carried_bytes") / 1e6)
        .add("cpu_ratio_without_compilers", withoutCompilers(many) / withoutCompilers(few))
        .add("packets_ratio", perJob(many, "carried_packets") / perJob(few, "carried_packets"))
        .add("packets_per_job", perJob(many, "carried_packets"))
        .add("jobs_per_hour", number(many, "/jobs_per_hour"));
  }

  /** For a benchmark whose report is a row already. */
  static NamedFigures asReported(List<JsonNode> reports) {
    NamedFigures figures = new NamedFigures();
    reports.getFirst().forEachEntry((name, value) -> figures.add(name, value.asDouble()));
    return figures;
  }

  private static NamedFigures rate(JsonNode report) {
    NamedFigures figures =
        new NamedFigures()
            .add("jobs_per_hour", number(report, "/jobs_per_hour"))
            .add("cpu_ms_per_job", 1e3 * perJob(report, "cpu_seconds"))
            .add("mb_per_job", perJob(report, "total_bytes") / 1e6)
            .add(
                "compilers_pct",
                100 * perJob(report, "compiler_seconds") / perJob(report, "cpu_seconds"))
            .add("cpu_ms_without_compilers", 1e3 * withoutCompilers(report));
    report
        .at("/cluster/work_counts")
        .forEachEntry(
            (name, count) -> figures.add(name + "_per_job", count.asDouble() / jobs(report)));
    return figures;
  }

  private static double withoutCompilers(JsonNode report) {
    return perJob(report, "cpu_seconds") - perJob(report, "compiler_seconds");
  }

  private static double perJob(JsonNode report, String clusterFigure) {
    return number(report, "/cluster/" + clusterFigure) / jobs(report);
  }

  private static double jobs(JsonNode report) {
    return number(report, "/total/jobs");
  }

  /** A figure that the report lacks is an error, and must not pass as 0. */
  private static double number(JsonNode report, String path) {
    JsonNode value = report.at(path);
    if (!value.isNumber()) {
      throw new IllegalStateException("the benchmark's report has no number at " + path);
    }
    return value.asDouble();
  }
}
