package io.stowage.sql.interpreter;

import io.stowage.model.error.SqlState;
import io.stowage.model.type.Value;
import io.stowage.sql.analyzer.OutputColumnNames;
import io.stowage.sql.interpreter.ColumnScope.VisibleColumn;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.GroupByClause;
import io.stowage.sql.syntax.OrderByItem;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.SelectItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compiles one SELECT, together with the ORDER BY that follows it. */
final class SelectInterpreter {
  private final QueryBody.Select select;
  private final InterpreterContext context;
  private final Optional<FromClauseInterpreter.CompiledFrom> from;
  private final ExpressionInterpreter ofRows;
  private final DeferredCalls deferred;
  private final ExpressionInterpreter ofOutput;
  private final List<String> names = new ArrayList<>();
  private final List<InterpretedExpression> outputs = new ArrayList<>();

  SelectInterpreter(QueryBody.Select select, ExpressionInterpreter outside) {
    this.select = select;
    context = outside.context();
    from = select.from().map(item -> new FromClauseInterpreter(outside).compile(item, List.of()));
    ofRows =
        outside.in(outside.scope().nested(from.map(known -> known.columns()).orElse(List.of())));
    deferred =
        new DeferredCalls(context, from.map(known -> known.tree().variables()).orElse(List.of()));
    ofOutput = ofRows.deferringTo(deferred);
  }

  /** Columns that are quoted strings or NULL keep their unknown type, which a UNION may decide. */
  VirtualTable compile(List<OrderByItem> orderBy) {
    return compile(orderBy, Optional.empty());
  }

  /** Likewise, if only so many of the first rows are needed. */
  VirtualTable compile(List<OrderByItem> orderBy, Optional<LongSupplier> needed) {
    select.groupBy().ifPresent(groupBy -> groupBy.keys().forEach(key -> noteKey(key.value())));
    deferred.grouping().start();
    select.items().forEach(this::addOutput);
    List<InterpretedExpression> sortKeys = orderBy.stream().map(item -> key(item.key())).toList();
    List<InterpretedExpression> distinctOn = select.distinctOn().stream().map(this::key).toList();
    if (select.qualify().isPresent()) {
      throw select.token().unsupported("QUALIFY in a query of the catalogs");
    }
    List<InterpretedExpression> having = select.having().stream().map(ofOutput::condition).toList();
    boolean isGrouped =
        select.groupBy().isPresent() || deferred.hasAggregates() || !having.isEmpty();
    if (isGrouped) {
      deferred.grouping().check();
    }
    RowLoop candidates =
        deferred.rankedAndExpanded(isGrouped ? grouped(filtered()).filter(having) : filtered());
    // An output may have an effect, as pg_terminate_backend has.
    RowLoop loop =
        needed
            .filter(_ -> !select.distinct() && distinctOn.isEmpty())
            .map(
                count ->
                    deferred.first(
                        candidates,
                        sortKeys,
                        RowOrder.of(orderBy, 0, RowOrder.typesOf(sortKeys)),
                        count))
            .orElse(candidates);

    int width = outputs.size();
    List<InterpretedExpression> all =
        Stream.of(outputs, sortKeys, distinctOn).flatMap(List::stream).toList();
    Comparator<List<Value>> order = RowOrder.of(orderBy, width, RowOrder.typesOf(sortKeys));
    InterpreterContext.MemoryAccount memory = context.newAccount();
    return new VirtualTable(
        IntStream.range(0, width)
            .mapToObj(i -> new ResultColumn(names.get(i), outputs.get(i).type()))
            .toList(),
        () -> {
          memory.reset();
          List<List<Value>> rows = new ArrayList<>();
          loop.forEach(() -> rows.add(memory.hold(InterpretedExpression.values(all))));
          rows.sort(order);
          if (select.distinct()) {
            return RowOrder.firstOfEach(rows, RowOrder.typesOf(all), 0, width)
                .map(row -> row.subList(0, width))
                .toList();
          }
          return (distinctOn.isEmpty()
                  ? rows.stream()
                  : RowOrder.firstOfEach(
                      rows, RowOrder.typesOf(all), width + sortKeys.size(), all.size()))
              .map(row -> row.subList(0, width))
              .toList();
        });
  }

  private void addOutput(SelectItem item) {
    switch (item) {
      case SelectItem.OneColumn one -> {
        names.add(OutputColumnNames.of(one));
        outputs.add(ofOutput.compile(one.value()));
      }
      case SelectItem.AllColumns all -> {
        List<VisibleColumn> columns = ofRows.scope().all(all.qualifier());
        if (columns.isEmpty()) {
          throw all.token().error(SqlState.UNDEFINED_TABLE, "FROM has no table for this *");
        }
        for (VisibleColumn column : columns) {
          names.add(column.name());
          outputs.add(column.read(context, all.token()));
        }
      }
    }
  }

  private RowLoop filtered() {
    List<JoinCondition> where =
        select.where().map(written -> JoinCondition.conjunctsOf(written, ofRows)).orElse(List.of());
    return from.map(known -> known.tree().loop(where))
        .orElseGet(() -> RowLoop.ONCE.filter(JoinCondition.tests(where)));
  }

  /**
   * Tells the check of the output what a key stands for, which may be an item of the select list.
   */
  private void noteKey(ExpressionSyntax key) {
    List<VisibleColumn> inputs =
        key instanceof ExpressionSyntax.ColumnName column
            ? ofRows.scope().matching(column.parts())
            : List.of();
    inputs.forEach(deferred.grouping()::addKey);
    if (!inputs.isEmpty()) {
      return;
    }
    boolean isPosition = key instanceof ExpressionSyntax.Constant;
    if (!isPosition && !(key instanceof ExpressionSyntax.ColumnName)) {
      deferred.grouping().addKey(key, ofRows);
      return;
    }
    int position = 0;
    for (SelectItem item : select.items()) {
      if (item instanceof SelectItem.OneColumn one) {
        position++;
        if (key.token()
            .value()
            .equals(isPosition ? Integer.toString(position) : OutputColumnNames.of(one))) {
          deferred.grouping().addKey(one.value(), ofRows);
        }
      } else {
        for (VisibleColumn column :
            ofRows.scope().all(((SelectItem.AllColumns) item).qualifier())) {
          if (key.token().value().equals(Integer.toString(++position))) {
            deferred.grouping().addKey(column);
          }
        }
      }
    }
  }

  private RowLoop grouped(RowLoop rows) {
    if (select.groupBy().isEmpty()) {
      return deferred.grouped(rows, List.of());
    }
    GroupByClause groupBy = select.groupBy().get();
    if (groupBy.sets().size() > 1) {
      throw select.token().unsupported("a query of the catalogs with grouping sets");
    }
    return deferred.grouped(
        rows, groupBy.keys().stream().map(key -> groupingKey(key.value())).toList());
  }

  /** Unlike in ORDER BY, a column of FROM comes before an output of the same name. */
  private InterpretedExpression groupingKey(ExpressionSyntax key) {
    boolean isInput =
        key instanceof ExpressionSyntax.ColumnName column
            && !ofRows.scope().matching(column.parts()).isEmpty();
    return (isInput ? Optional.<InterpretedExpression>empty() : output(key))
        .orElseGet(() -> ofRows.compile(key));
  }

  private InterpretedExpression key(ExpressionSyntax key) {
    return output(key).orElseGet(() -> ofOutput.compile(key));
  }

  /** The output that a key names, or gives the position of. */
  private Optional<InterpretedExpression> output(ExpressionSyntax key) {
    SqlToken token = key.token();
    if (key instanceof ExpressionSyntax.Constant && token.kind() == SqlToken.Kind.NUMBER) {
      int position = token.value().matches("\\d{1,9}") ? Integer.parseInt(token.value()) : 0;
      if (position < 1 || position > outputs.size()) {
        throw token.error(
            SqlState.INVALID_COLUMN_REFERENCE, "the select list has no position " + token);
      }
      return Optional.of(outputs.get(position - 1));
    }
    boolean isBareName =
        key instanceof ExpressionSyntax.ColumnName name && name.parts().size() == 1;
    return isBareName && names.contains(token.value())
        ? Optional.of(outputs.get(names.indexOf(token.value())))
        : Optional.empty();
  }
}
