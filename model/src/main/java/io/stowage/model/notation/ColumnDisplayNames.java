package io.stowage.model.notation;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Operator;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses a distinct display name for each column of a plan. A name that several columns share is
 * prefixed with its table, and if that is not enough, followed by a number. The numbers follow plan
 * order, so they do not depend on column ids.
 */
final class ColumnDisplayNames {
  private final Map<Column, String> names = new LinkedHashMap<>();

  ColumnDisplayNames(Stream<? extends Operator> operators) {
    Map<Column, String> tables = new HashMap<>();
    operators.forEach(
        operator -> {
          Optional<Scan> scan = scanOf(operator);
          for (Column column : definedBy(operator)) {
            names.put(column, column.name());
            scan.ifPresent(source -> tables.put(column, source.table() + "."));
          }
        });
    for (List<Column> namesakes : namesakes()) {
      namesakes.forEach(column -> names.put(column, tables.getOrDefault(column, "") + of(column)));
    }
    for (List<Column> namesakes : namesakes()) {
      for (int i = 0; i < namesakes.size(); i++) {
        names.put(namesakes.get(i), of(namesakes.get(i)) + "#" + (i + 1));
      }
    }
  }

  String of(Column column) {
    return names.getOrDefault(column, column.name());
  }

  private List<List<Column>> namesakes() {
    return names.keySet().stream().collect(Collectors.groupingBy(this::of)).values().stream()
        .filter(columns -> columns.size() > 1)
        .toList();
  }

  private static Optional<Scan> scanOf(Operator operator) {
    Operator logical = operator instanceof TableScan physical ? physical.scan() : operator;
    return logical instanceof Scan scan ? Optional.of(scan) : Optional.empty();
  }

  /**
   * The columns that an operator defines or names explicitly, found by asking for its output given
   * inputs without columns.
   */
  private static List<Column> definedBy(Operator operator) {
    return operator.columns(List.of(List.of(), List.of()));
  }
}
