package io.stowage.bench.freight;

import io.stowage.bench.workload.Table;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Turns the templates of tables.sql into the queries that make the tables at one scale. */
final class FreightTables {
  static final LocalDate FIRST_DAY = LocalDate.of(2024, 1, 1);
  static final int DAYS = FIRST_DAY.lengthOfYear();

  private final double scale;
  private final Draws draws;
  private final Map<String, String> facts =
      Section.readAll("facts.sql").stream().collect(Collectors.toMap(Section::name, Section::sql));

  FreightTables(double scale, long seed) {
    this.scale = scale;
    this.draws = new Draws(seed);
  }

  List<Table> all() {
    return Section.readAll("tables.sql").stream()
        .<Table>map(
            table -> new Table.Computed(table.name(), fill(table.layout()), fill(table.sql())))
        .toList();
  }

  private String fill(String template) {
    return Placeholder.fill(template, this::filling);
  }

  private String filling(Placeholder gap) {
    return switch (gap.name()) {
      case "uniform" -> draws.uniform(gap.text(0), gap.text(1), gap.number(2));
      case "chance" -> draws.chance(gap.text(0), gap.text(1), gap.number(2));
      case "heavy" -> draws.heavy(gap.text(0), gap.text(1), gap.number(2));
      case "zipf" -> draws.zipf(gap.text(0), gap.text(1), gap.number(2));
      case "one_of" -> draws.oneOf(gap.text(0), gap.text(1), gap.words(2));
      case "scaled" -> Long.toString(Math.max(1, Math.round(gap.number(0) * scale)));
      case "rows" ->
          rows(gap.list().stream().mapToLong(Long::parseLong).reduce(1, Math::multiplyExact));
      case "timestamp" -> timestamp(gap.arguments());
      case "date" -> "CAST(%s AS DATE)".formatted(timestamp(gap.arguments()));
      case "partitions" -> Long.toString(partitions(gap.number(0)));
      case "day_bounds" -> dayBounds(Math.min(DAYS, partitions(gap.number(0))));
      default -> Optional.ofNullable(facts.get(gap.name())).orElseThrow(gap::unknown);
    };
  }

  /** The cast is for PostgreSQL, whose series of small numbers is one of INTEGERs. */
  private String rows(long count) {
    if (count > Draws.KEY_LIMIT) {
      throw new IllegalArgumentException(
          "scale " + scale + " needs more keys than the generator has: use a smaller one");
    }
    return "(SELECT CAST(i AS BIGINT) AS i FROM generate_series(0, %s) AS g(i)) AS series"
        .formatted(count - 1);
  }

  private static String timestamp(String minutes) {
    return "(TIMESTAMP '%s 00:00:00' + (%s) * INTERVAL '1' MINUTE)".formatted(FIRST_DAY, minutes);
  }

  /** As a table grows, its owner makes partitions both larger and more numerous. */
  private long partitions(long atScaleOne) {
    return atScaleOne * (long) Math.ceil(Math.sqrt(scale));
  }

  private static String dayBounds(long partitions) {
    return LongStream.range(1, partitions)
        .mapToObj(index -> "'" + FIRST_DAY.plusDays(index * DAYS / partitions) + "'")
        .collect(Collectors.joining(", "));
  }
}
