package io.stowage.bench.workload;

import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** An input of a workload, and the way to make its rows. */
public sealed interface Table {
  String name();

  /** The layout clauses, as Stowage's CREATE TABLE takes them. */
  String layout();

  /** The layout's sort keys, for systems that can keep nothing else of it. */
  default Optional<String> sortKeys() {
    Matcher sorted = Pattern.compile("SORTED BY \\((.*)\\)").matcher(layout());
    return sorted.find() ? Optional.of(sorted.group(1)) : Optional.empty();
  }

  /** Rows that every system computes for itself, from a query that reads no table. */
  record Computed(String name, String layout, String query) implements Table {}

  /** Rows that are made here and sent as CSV, in parts that can be written at the same time. */
  record Streamed(String name, String layout, List<Column> columns, List<Part> parts)
      implements Table {
    public String columnDefinitions() {
      return columns.stream()
          .map(column -> column.name() + " " + column.type())
          .collect(Collectors.joining(", "));
    }
  }

  record Column(String name, String type) {}

  interface Part {
    void writeCsv(Writer out) throws IOException;
  }
}
