package io.stowage.bench.features;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/** One line of {@code bench features}, as each system runs it. */
record Feature(String name, Statements stowage, Statements duckDb) {
  /**
   * What one run sends.
   *
   * @param check the query for the answer, if the timed statement returns no rows
   */
  record Statements(List<String> before, String timed, Optional<String> check) {}

  /** {@code folder} is the URL of the folder that holds the table as files. */
  static List<Feature> all(String folder) throws IOException {
    return resource("features.txt")
        .replace("FOLDER/", folder)
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(Splitter.on(" :: ")::splitToList)
        .map(
            parts ->
                new Feature(
                    parts.getFirst(),
                    statements(parts.get(1), parts.get(2)),
                    statements(parts.get(1), parts.getLast())))
        .toList();
  }

  static String resource(String name) throws IOException {
    return Resources.toString(Resources.getResource(Feature.class, name), StandardCharsets.UTF_8);
  }

  private static Statements statements(String form, String sql) {
    if (form.endsWith("change")) {
      String rows = "SELECT id, depot, price, code FROM parcels";
      return new Statements(
          form.equals("change")
              ? List.of("CREATE OR REPLACE TABLE changed AS " + rows)
              : List.of(
                  "CREATE OR REPLACE TABLE changed (id BIGINT PRIMARY KEY, depot INTEGER CHECK (depot >= 0), price NUMERIC(12, 2), code TEXT)",
                  "INSERT INTO changed " + rows),
          sql,
          Optional.of("SELECT count(*), sum(id), sum(price), max(code) FROM changed"));
    }
    String query =
        switch (form) {
          case "length" ->
              "SELECT sum(length(x)), max(x) FROM (SELECT %s AS x FROM parcels) AS t"
                  .formatted(sql);
          case "range" ->
              "SELECT min(x), max(x) FROM (SELECT %s AS x FROM parcels) AS t".formatted(sql);
          case "sum" -> "SELECT CAST(sum(%s) AS DOUBLE PRECISION) FROM parcels".formatted(sql);
          case "count" -> "SELECT count(*) FROM parcels WHERE " + sql;
          case "by depot", "by buyer" ->
              "SELECT CAST(sum(x) AS DOUBLE PRECISION) FROM (SELECT %s AS x FROM parcels GROUP %s) AS t"
                  .formatted(sql, form);
          case "query" -> sql;
          default ->
              throw new IllegalArgumentException("features.txt has an unknown form: " + form);
        };
    return new Statements(List.of(), query, Optional.empty());
  }
}
