package io.stowage.bench.workload;

import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** An input of a workload, and the way to make its rows. */
public sealed interface WorkloadTable {
  String name();

  /** The layout clauses, as Stowage's CREATE TABLE takes them. */
  String layout();

  /** The same table in a schema. */
  default WorkloadTable inSchema(String schema) {
    String qualified = schema + "." + name();
    return switch (this) {
      case Computed table -> new Computed(qualified, layout(), table.query());
      case Streamed table -> new Streamed(qualified, layout(), table.columns(), table.parts());
    };
  }

  /** The layout's sort keys, for systems that can keep nothing else of it. */
  default Optional<String> sortKeys() {
    return LayoutClauseKeys.of(layout()).sortKeys();
  }

  /** Rows that every system computes for itself, from a query that reads no table. */
  record Computed(String name, String layout, String query) implements WorkloadTable {
    private static final Pattern SERIES = Pattern.compile("generate_series\\(0, (\\d+)\\)");

    /**
     * Queries that together give the same rows, each from at most {@code length} numbers of the
     * series. This relies on every row coming from one number, as in all the workloads.
     */
    public List<String> slices(long length) {
      Matcher series = SERIES.matcher(query);
      if (!series.find()) {
        return List.of(query);
      }
      long last = Long.parseLong(series.group(1));
      return LongStream.iterate(0, first -> first <= last, first -> first + length)
          .mapToObj(
              first ->
                  series.replaceFirst(
                      "generate_series(%s, %s)"
                          .formatted(first, Math.min(last, first + length - 1))))
          .toList();
    }
  }

  /** Rows that are made here and sent as CSV, in parts that can be written at the same time. */
  record Streamed(String name, String layout, List<Column> columns, List<Part> parts)
      implements WorkloadTable {
    public Streamed withParts(List<Part> others) {
      return new Streamed(name, layout, columns, others);
    }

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
