package io.stowage.sql.bind;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a layout as the clauses that would declare it. */
public final class LayoutClauseFormatter {
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  private final List<Field> fields;

  private final boolean showsBounds;

  private LayoutClauseFormatter(List<Field> fields, boolean showsBounds) {
    this.showsBounds = showsBounds;
    this.fields = fields;
  }

  public static String of(Layout layout, List<Field> fields) {
    return of(layout, new LayoutClauseFormatter(fields, true));
  }

  /** With the number of a range layout's partitions in place of its bounds. */
  public static String withoutBounds(Layout layout, List<Field> fields) {
    return of(layout, new LayoutClauseFormatter(fields, false));
  }

  private static String of(Layout layout, LayoutClauseFormatter text) {
    Stream<String> order = layout.order().stream().map(s -> text.key(s.field(), s.direction()));
    return text.spread(layout.partitioning())
        + layout
            .subpartitioning()
            .map(by -> " SUBPARTITIONED BY (" + by.sql(text::name) + ")")
            .orElse("")
        + (layout.order().isEmpty() ? "" : " SORTED BY " + list(order));
  }

  private String spread(TablePartitioning partitioning) {
    return switch (partitioning) {
      case TablePartitioning.Replicated _ -> "REPLICATED";
      case TablePartitioning.Unpartitioned(int partitions) ->
          "UNPARTITIONED PARTITIONS " + partitions;
      case TablePartitioning.Partitioned(Scheme scheme, List<Integer> keys, Scheme _) ->
          switch (scheme.routing()) {
            case Routing.Hash hash ->
                "PARTITIONED BY %s %s PARTITIONS %d"
                    .formatted(
                        hash.function().name().toUpperCase(Locale.ROOT),
                        list(keys.stream().map(this::name)),
                        scheme.partitions());
            case Routing.Range range -> range(scheme, keys, range);
          };
    };
  }

  private String range(Scheme scheme, List<Integer> keys, Routing.Range routing) {
    Stream<String> names =
        IntStream.range(0, keys.size())
            .mapToObj(i -> key(keys.get(i), routing.directions().get(i)));
    String cuts =
        scheme.bounds().isEmpty() || !showsBounds
            ? "PARTITIONS " + scheme.partitions()
            : "BOUNDS " + list(scheme.bounds().stream().map(b -> bound(b, routing.keyTypes())));
    return "PARTITIONED BY RANGE " + list(names) + " " + cuts;
  }

  private static String bound(RoutingPoint point, List<DataType> types) {
    List<String> values =
        IntStream.range(0, point.values().size())
            .mapToObj(i -> constant(point.values().get(i), types.get(i)))
            .toList();
    return values.size() == 1 ? values.getFirst() : list(values.stream());
  }

  private static String constant(Value value, DataType type) {
    if (value instanceof Value.Null) {
      return "NULL";
    }
    String text = ValueTextFormat.format(type, value);
    boolean number = type.isInteger() || value instanceof Value.Exact;
    return number ? text : "'" + text.replace("'", "''") + "'";
  }

  private String key(int field, SortDirection direction) {
    return name(field) + direction.suffix();
  }

  private String name(int field) {
    String name = fields.get(field).name();
    return PLAIN_NAME.matcher(name).matches() ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  private static String list(Stream<String> elements) {
    return elements.collect(Collectors.joining(", ", "(", ")"));
  }
}
