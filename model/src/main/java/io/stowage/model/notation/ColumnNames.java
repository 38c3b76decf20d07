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
 * What columns are called in one plan. A name that several share gets its table in front, and if
 * that is not enough a number behind, counted in plan order so that it does not depend on ids.
 */
final class ColumnNames {
  private final Map<Column, String> names = new LinkedHashMap<>();

  ColumnNames(Stream<? extends Operator> operators) {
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

  /** Given inputs without columns, an operator returns its own, and those it names to pass on. */
  private static List<Column> definedBy(Operator operator) {
    return operator.columns(List.of(List.of(), List.of()));
  }
}
