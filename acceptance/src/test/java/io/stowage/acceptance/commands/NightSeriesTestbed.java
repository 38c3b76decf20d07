package io.stowage.acceptance.commands;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Runs one file as the nights {@code day1}, {@code day2} and so on. In all texts, {@code @} stands
 * for a folder that is the location {@code lake}.
 */
record NightSeriesTestbed(CommandTestbed cluster, Path folder) {
  private static final Pattern ADVICE = Pattern.compile("add --rerun (\\S+)");

  static NightSeriesTestbed in(CommandTestbed cluster, Path folder) throws Exception {
    var nights = new NightSeriesTestbed(cluster, folder.toRealPath());
    nights.execute(
        "CREATE LOCATION lake '@' WITH (catalog 'jdbc', catalog_uri 'jdbc:sqlite:@/lake.db')");
    return nights;
  }

  ExternalProcessRun run(int day, String text, String... options) throws IOException {
    return run(
        text,
        Stream.concat(Stream.of("--night=day" + day, "--param=DAY=" + day), Stream.of(options)));
  }

  ExternalProcessRun backfill(int days, String text) throws IOException {
    return run(
        text,
        Stream.of("--night=january", "--backfill=DAY=2027-01-01..2027-01-%02d".formatted(days)));
  }

  private ExternalProcessRun run(String text, Stream<String> options) throws IOException {
    Path file = Files.writeString(folder.resolve("day.sql"), inFolder(text));
    return cluster.stowage(Stream.concat(Stream.of("run", file.toString()), options).toArray());
  }

  /** The {@code FILE:LINE}s that a run advises. */
  static List<String> adviceOf(ExternalProcessRun run) {
    Matcher advice = ADVICE.matcher(run.out() + run.err());
    return advice.results().map(it -> it.group(1)).toList();
  }

  /** Writes a file whose only column is {@code k}. */
  void deliver(String name, int k) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), "k\n%d\n".formatted(k));
  }

  void remove(String name) throws IOException {
    Files.delete(folder.resolve(name));
  }

  void execute(String sql) throws SQLException {
    cluster.execute(inFolder(sql));
  }

  void endHistoryOf(String table) throws SQLException {
    execute("ALTER TABLE %s SET RETENTION '0'".formatted(table));
    execute("ALTER TABLE %s SET RETENTION DEFAULT".formatted(table));
  }

  List<String> column(String query) throws SQLException {
    return cluster.column(query);
  }

  /** How many jobs have had a text that starts so. */
  int jobsLike(String start) throws SQLException {
    return column("SELECT id FROM system.jobs WHERE sql_text LIKE '%s%%'".formatted(start)).size();
  }

  private String inFolder(String text) {
    return text.replace("@", folder.toString());
  }
}
