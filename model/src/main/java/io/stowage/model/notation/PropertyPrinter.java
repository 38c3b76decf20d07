package io.stowage.model.notation;

import static java.util.stream.Collectors.joining;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.Field;
import io.stowage.model.type.SortDirection;
import java.util.List;
import java.util.stream.IntStream;

/** Prints distributions and sort orders, for example {@code hash(id)/600 sorted(id, at DESC)}. */
final class PropertyPrinter {
  private final ExpressionPrinter exprs;

  PropertyPrinter(ExpressionPrinter exprs) {
    this.exprs = exprs;
  }

  String delivered(DeliveredProperties delivered) {
    String distribution = distribution(delivered.distribution());
    return distribution + sorted(exprs.order(delivered.order()));
  }

  String distribution(Distribution distribution) {
    return switch (distribution) {
      case Distribution.Scattered _ -> "scattered";
      case Distribution.Single _ -> "single";
      case Distribution.Replicated _ -> "replicated";
      case Distribution.Partitioned(
              Scheme scheme,
              List<ColumnOrLiteral> keys,
              boolean nullsTogether) ->
          routed(scheme, keys) + (nullsTogether ? "" : " nulls-anywhere");
    };
  }

  String routed(Scheme scheme, List<? extends ColumnOrLiteral> keys) {
    return scheme(scheme, keys.stream().map(exprs::of).toList());
  }

  static String layout(Layout layout, List<Field> fields) {
    String spread =
        switch (layout.partitioning()) {
          case TablePartitioning.Partitioned(Scheme scheme, List<Integer> keys, _) ->
              scheme(scheme, keys.stream().map(key -> fields.get(key).name()).toList());
          case TablePartitioning.Unpartitioned(int partitions) -> "unpartitioned/" + partitions;
          case TablePartitioning.Replicated _ -> "replicated";
        };
    return spread
        + layout
            .subpartitioning()
            .map(by -> " subpartitioned(" + by.sql(field -> fields.get(field).name()) + ")")
            .orElse("")
        + sorted(
            layout.order().stream()
                .map(step -> fields.get(step.field()).name() + step.direction().suffix())
                .collect(joining(", ")));
  }

  private static String sorted(String order) {
    return order.isEmpty() ? "" : " sorted(" + order + ")";
  }

  private static String scheme(Scheme scheme, List<String> keys) {
    String routing =
        switch (scheme.routing()) {
          case Routing.Hash hash -> hash.function().name() + "(" + String.join(", ", keys) + ")";
          case Routing.Range(_, List<SortDirection> directions) ->
              IntStream.range(0, keys.size())
                  .mapToObj(i -> keys.get(i) + directions.get(i).suffix())
                  .collect(joining(", ", "range(", ")"));
        };
    return routing + "/" + scheme.partitions() + (scheme.isOpen() ? " sampled" : "");
  }
}
