package io.stowage.bench.freight;

import io.stowage.bench.workload.WorkloadTable;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Turns the templates of tables.sql into the queries that make the tables at one scale. */
final class FreightTables {
  static final LocalDate FIRST_DAY = LocalDate.of(2024, 1, 1);
  static final int DAYS = FIRST_DAY.lengthOfYear();

  /** The column that says on which day a row arrives, for the tables that have one. */
  private static final Map<String, String> DATE_COLUMNS =
      Map.ofEntries(
          Map.entry("shipments", "booked_at"),
          Map.entry("legs", "departed_at"),
          Map.entry("scans", "scanned_at"),
          Map.entry("trips", "departed_at"),
          Map.entry("readings", "read_at"),
          Map.entry("fuel_purchases", "purchased_on"),
          Map.entry("shifts", "shift_date"),
          Map.entry("invoices", "issued_on"),
          Map.entry("invoice_lines", "posted_on"),
          Map.entry("payments", "paid_on"),
          Map.entry("claims", "filed_on"),
          Map.entry("tracking_views", "viewed_at"));

  private final double scale;
  private final RandomSqlExpressions draws;
  private final FreightValues values;
  private final Map<String, String> facts =
      SqlFileSection.readAll("facts.sql").stream()
          .collect(Collectors.toMap(SqlFileSection::name, SqlFileSection::sql));

  FreightTables(double scale, long seed, boolean wideValues) {
    this.scale = scale;
    this.draws = new RandomSqlExpressions(seed);
    this.values = new FreightValues(wideValues, draws);
  }

  List<WorkloadTable> all() {
    return SqlFileSection.readAll("tables.sql").stream()
        .<WorkloadTable>map(
            table ->
                new WorkloadTable.Computed(table.name(), fill(table.layout()), fill(table.sql())))
        .toList();
  }

  /** A few rows are dated after the year's end. They arrive with its last day. */
  Map<String, String> rowAges() {
    Map<String, String> ages = new HashMap<>();
    DATE_COLUMNS.forEach(
        (table, column) ->
            ages.put(
                table,
                "GREATEST(0, DATE '%s' - CAST(%s AS DATE))"
                    .formatted(FIRST_DAY.plusDays(DAYS - 1), column)));
    // A parcel has no date of its own, but shipment ids rise evenly through the year.
    ages.put("parcels", fill("(%d - shipment_id * %d / ${shipments})".formatted(DAYS - 1, DAYS)));
    return ages;
  }

  private String fill(String template) {
    return SqlTemplatePlaceholder.fill(template, this::filling);
  }

  private String filling(SqlTemplatePlaceholder placeholder) {
    return switch (placeholder.name()) {
      case "uniform" ->
          draws.uniform(placeholder.text(0), placeholder.text(1), placeholder.number(2));
      case "chance" ->
          draws.chance(placeholder.text(0), placeholder.text(1), placeholder.number(2));
      case "heavy" -> draws.heavy(placeholder.text(0), placeholder.text(1), placeholder.number(2));
      case "zipf" -> draws.zipf(placeholder.text(0), placeholder.text(1), placeholder.number(2));
      case "one_of" -> draws.oneOf(placeholder.text(0), placeholder.text(1), placeholder.words(2));
      case "id" -> values.id(placeholder.arguments());
      case "id_column" -> values.idColumn(placeholder.arguments());
      case "text" -> values.text(placeholder.arguments());
      case "own_text" -> values.ownText(placeholder.text(0), afterKey(placeholder));
      case "moment" -> values.moment(placeholder.text(0), timestamp(afterKey(placeholder)));
      case "cost" -> values.cost(placeholder.text(0), afterKey(placeholder));
      case "present" -> Long.toString(values.present(placeholder.number(0)));
      case "scaled" -> Long.toString(Math.max(1, Math.round(placeholder.number(0) * scale)));
      case "rows" ->
          rows(
              placeholder.list().stream()
                  .mapToLong(Long::parseLong)
                  .reduce(1, Math::multiplyExact));
      case "timestamp" -> timestamp(placeholder.arguments());
      case "date" -> "CAST(%s AS DATE)".formatted(timestamp(placeholder.arguments()));
      case "partitions" -> Long.toString(partitions(placeholder.number(0)));
      case "day_bounds" -> dayBounds(Math.min(DAYS, partitions(placeholder.number(0))));
      default ->
          Optional.ofNullable(facts.get(placeholder.name())).orElseThrow(placeholder::unknown);
    };
  }

  /** All but the first argument, as one expression that may have commas. */
  private static String afterKey(SqlTemplatePlaceholder placeholder) {
    return placeholder.arguments().split(",", 2)[1].strip();
  }

  /** The cast is for PostgreSQL, whose series of small numbers is one of INTEGERs. */
  private String rows(long count) {
    if (count > RandomSqlExpressions.KEY_LIMIT) {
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
