package io.stowage.bench.multinight;

import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates aggregates and windows over random keys of a workload's large tables. No two have the
 * same table, keys and value columns, so a layout that is built for one job rarely serves another.
 */
final class AdHocJobGenerator {
  private static final int MOST_KEYS = 3;
  private static final int MOST_VALUES = 3;
  private static final int FILTER_MODULUS = 8;
  private static final int MOST_DRAWS_PER_JOB = 1000;

  /** A table is large if it has at least a twentieth of the rows of the largest. */
  private static final String LARGE_TABLES =
      "SELECT name FROM system.tables WHERE 20 * row_count >= (SELECT max(row_count) FROM system.tables) ORDER BY name";

  /** The columns that may be keys and values, and an integer column on which rows are filtered. */
  record Source(String table, List<String> columns, String filtered) {}

  private record Shape(Source source, SortedSet<String> keys, SortedSet<String> values) {}

  private final List<Source> sources;
  private final Random random;
  private final Set<Shape> used = new HashSet<>();

  AdHocJobGenerator(List<Source> sources, long seed) {
    this.sources = sources;
    random = new Random(seed);
  }

  /** DOUBLEs are left out because they compare within a tolerance, and BOOLEANs have no max. */
  static List<Source> largeTables(StowageSystemUnderTest cluster) throws SQLException {
    List<Source> sources = new ArrayList<>();
    for (List<@Nullable Object> row : cluster.query(LARGE_TABLES).values()) {
      String table = String.valueOf(row.getFirst());
      List<WorkloadTable.Column> columns = cluster.columns(table);
      sources.add(
          new Source(
              table,
              columns.stream()
                  .filter(column -> !column.type().matches("DOUBLE|BOOLEAN"))
                  .map(WorkloadTable.Column::name)
                  .toList(),
              columns.stream()
                  .filter(column -> column.type().matches("BIGINT|INTEGER"))
                  .findFirst()
                  .orElseThrow()
                  .name()));
    }
    return sources;
  }

  List<WorkloadJob> jobs(int count) {
    return IntStream.range(0, count).mapToObj(index -> job("ad_hoc" + index)).toList();
  }

  private WorkloadJob job(String name) {
    Shape shape = unusedShape();
    String keys = String.join(", ", shape.keys());
    String values = String.join(", ", shape.values());
    String from =
        "FROM %s WHERE %s %% %d <= %d"
            .formatted(
                shape.source().table(),
                shape.source().filtered(),
                FILTER_MODULUS,
                random.nextInt(FILTER_MODULUS / 2));
    String query =
        random.nextBoolean()
            ? "SELECT %1$s, count(*) AS row_count, %2$s %3$s GROUP BY %1$s HAVING count(*) > 1"
                .formatted(keys, maxima(shape.values()), from)
            : "SELECT * FROM (SELECT %1$s, %2$s, rank() OVER (PARTITION BY %1$s ORDER BY %2$s) AS place %3$s) AS ranked WHERE place = 2"
                .formatted(keys, values, from);
    return new WorkloadJob(name, "ad_hoc", "ad hoc", "", query, false, List.of());
  }

  private Shape unusedShape() {
    return Stream.generate(this::randomShape)
        .limit(MOST_DRAWS_PER_JOB)
        .filter(used::add)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the tables allow only about %d different jobs; ask for fewer"
                        .formatted(used.size())));
  }

  private Shape randomShape() {
    Source source = sources.get(random.nextInt(sources.size()));
    List<String> columns = new ArrayList<>(source.columns());
    Collections.shuffle(columns, random);
    int keys = 1 + random.nextInt(Math.min(MOST_KEYS, columns.size() - 1));
    int values = 1 + random.nextInt(Math.min(MOST_VALUES, columns.size() - keys));
    return new Shape(
        source,
        new TreeSet<>(columns.subList(0, keys)),
        new TreeSet<>(columns.subList(keys, keys + values)));
  }

  private static String maxima(Collection<String> columns) {
    return columns.stream().map("max(%1$s) AS %1$s"::formatted).collect(Collectors.joining(", "));
  }
}
