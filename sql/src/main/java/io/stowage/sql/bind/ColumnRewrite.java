package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Layout;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldIdentity;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.sql.analyzer.AnalyzedQuery;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.planbuilder.GroupByPlanner;
import io.stowage.sql.rewrite.PlanNormalizer;
import io.stowage.sql.statement.ColumnAction;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.DeclaredTypeCasts;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Binds an ALTER TABLE that has to write every row again, or to check every row. */
public final class ColumnRewrite {
  private final StatementBinder binder;
  private final Table table;
  private final List<Field> fields;

  /** Those of the actions that change a type, by the field's old position. */
  private final Map<Integer, ColumnAction.SetType> conversions = new HashMap<>();

  /** For each old field its new position, or -1 if it is dropped. */
  private final List<Integer> positions;

  private final TableDefinition definition;

  /** {@code definition} is what {@link ColumnActionBinder} makes of the actions. */
  public ColumnRewrite(
      StatementBinder binder, Table table, List<ColumnAction> actions, TableDefinition definition) {
    this.binder = binder;
    this.table = table;
    this.definition = definition;
    this.fields = definition.fields();
    List<Long> ids = Field.idsOf(fields);
    List<String> names = table.fields().stream().map(Field::name).toList();
    this.positions =
        IntStream.range(0, names.size())
            .mapToObj(old -> ids.indexOf(table.fields().get(old).identityAt(old).id()))
            .toList();
    for (ColumnAction action : actions) {
      if (action instanceof ColumnAction.SetType set) {
        conversions.put(names.indexOf(set.column().value()), set);
      }
    }
  }

  /** Whether some value may change or be refused. Making a VARCHAR longer changes none. */
  public boolean isNeeded() {
    return IntStream.range(0, fields.size()).anyMatch(this::getsRandomValues)
        || conversions.entrySet().stream()
            .anyMatch(
                each ->
                    each.getValue().using().isPresent()
                        || table.fields().get(each.getKey()).rules().fewestPlaces().isPresent()
                        || !DeclaredTypeCasts.keepsEveryValue(
                            table.fields().get(each.getKey()).type(), after(each.getKey()).type()));
  }

  /** The table's fields from now on. No file lacks one of them, so none has an initial value. */
  public List<Field> fields() {
    return fields.stream()
        .map(
            field ->
                field.withIdentity(
                    field.identity().map(it -> new FieldIdentity(it.id(), Value.NULL))))
        .toList();
  }

  private boolean getsRandomValues(int position) {
    return !positions.contains(position)
        && AnalyzedQuery.defaultOf(fields.get(position), environment()).isRandom();
  }

  private BindingEnvironment environment() {
    return new BindingEnvironment(binder.tables(), List.of(), binder.now(), binder.user());
  }

  /** A query that fails unless the rows, which are not written again, meet the new constraints. */
  public Optional<LogicalQuery> validation() {
    List<Integer> notNull =
        IntStream.range(0, positions.size())
            .filter(
                old -> after(old).rules().required() && !table.fields().get(old).rules().required())
            .mapToObj(positions::get)
            .toList();
    if (notNull.isEmpty() && definition.added().isEmpty()) {
      return Optional.empty();
    }
    AnalyzedQuery rows = oldRows();
    var _ = checkedRow(rows, definition.added(), notNull);
    GroupByPlanner all = new GroupByPlanner(rows.plan(), List.of());
    Column count = (Column) all.accumulator().count(Optional.empty());
    all.finish();
    return Optional.of(
        PlanNormalizer.normalize(
            rows.rootedIn(
                new ResultSink(
                    List.of(new Field(count.name(), count.type())), List.of(count), List.of()))));
  }

  private AnalyzedQuery oldRows() {
    return AnalyzedQuery.of(
        table,
        computed().stream().map(old -> conversion(old).using().orElseThrow()).toList(),
        environment());
  }

  private List<Column> checkedRow(
      AnalyzedQuery rows, List<TableConstraint> constraints, List<Integer> notNull) {
    List<Integer> computed = computed();
    List<Column> columns = new ArrayList<>();
    for (Field field : fields) {
      int old = positions.indexOf(columns.size());
      Expr value =
          getsRandomValues(columns.size())
              ? rows.defaultOf(field)
              : old < 0
                  ? new Literal(field.identity().orElseThrow().initialValue(), field.type())
                  : valueOf(
                      old,
                      rows.fields()
                          .get(
                              computed.contains(old)
                                  ? positions.size() + computed.indexOf(old)
                                  : old));
      columns.add(rows.plan().column(value, field.name()));
    }
    rows.requireConstraints(
        TableDefinition.standIn(table.name(), fields, constraints), columns, notNull);
    return columns;
  }

  /** The write of all rows, in the table's layout as it is for the new types. */
  public LogicalQuery query() {
    AnalyzedQuery rows = oldRows();
    List<Integer> changed = converted().stream().map(positions::get).toList();
    List<Column> columns =
        checkedRow(
            rows,
            definition.constraints().stream()
                .filter(
                    each ->
                        definition.added().contains(each)
                            || !Collections.disjoint(each.fields(), changed))
                .toList(),
            List.of());
    Layout layout =
        retyper(IntStream.range(0, positions.size()).boxed().toList()).apply(keptLayout());
    var write =
        new LogicalWrite(table.name(), fields(), columns, layout.renumbered(positions::get));
    return PlanNormalizer.normalize(
        rows.rootedIn(
            table.hasOrder()
                ? write.keepingOrder((Column) rows.fields().getLast().value())
                : write));
  }

  /** A table with an order gives up the keys whose new values would sort its rows otherwise. */
  private Layout keptLayout() {
    return table.layout().withOnly(old -> isKept(old) && (!table.hasOrder() || sortsAsBefore(old)));
  }

  /** Whether the field's conversion leaves different values different, and in their order. */
  private boolean sortsAsBefore(int old) {
    DataType from = table.fields().get(old).type();
    DataType to = after(old).type();
    return !computed().contains(old)
        && (DeclaredTypeCasts.keepsEveryValue(from, to)
            || ((from.isInteger() || from instanceof NumericType) && to.equals(NumericType.PLAIN))
            || (from.isInteger() && to.isInteger())
            || (from.isInteger() && to instanceof NumericType && to.scale() >= 0)
            || (from instanceof NumericType
                && !from.equals(NumericType.PLAIN)
                && to instanceof NumericType
                && to.scale() >= from.scale())
            || (from.isFloatingPoint() && to.equals(DataType.DOUBLE))
            || (from.equals(DataType.DATE) && to.kind() == DataType.Kind.TIMESTAMP));
  }

  /** The old positions of the fields that are converted. */
  public List<Integer> converted() {
    return conversions.keySet().stream().sorted().toList();
  }

  /** How a second layout of the table has to be declared for the new types. */
  public Layout retyped(SecondLayout layout) {
    return retyper(layout.fields()).apply(layout.layout());
  }

  private Expr valueOf(int old, BoundExpression source) {
    ColumnAction.SetType set = conversions.get(old);
    if (set != null
        && source instanceof BoundExpression.Typed(Expr value, _)
        && !TypeCoercion.isAssignable(value.type(), after(old).type())) {
      throw set.column()
          .error(
              SqlState.DATATYPE_MISMATCH,
              "column \"%s\" cannot be cast automatically from %s to %s; write USING with a cast"
                  .formatted(set.column().value(), value.type(), after(old).type()));
    }
    return TypeCoercion.assign(source, after(old));
  }

  /** For a layout of the old fields at these positions. */
  private LayoutRetyper retyper(List<Integer> stored) {
    return new LayoutRetyper(
        stored.stream().map(table.fields()::get).toList(),
        stored.stream().map(this::after).toList(),
        computed().stream().map(stored::indexOf).collect(Collectors.toSet()),
        binder.cluster());
  }

  private List<Integer> computed() {
    return converted().stream().filter(old -> conversion(old).using().isPresent()).toList();
  }

  private ColumnAction.SetType conversion(int old) {
    return Objects.requireNonNull(conversions.get(old));
  }

  private Field after(int old) {
    return isKept(old) ? fields.get(positions.get(old)) : table.fields().get(old);
  }

  private boolean isKept(int old) {
    return positions.get(old) >= 0;
  }
}
