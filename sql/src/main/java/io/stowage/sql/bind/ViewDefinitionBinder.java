package io.stowage.sql.bind;

import com.google.common.base.Suppliers;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.rewrite.PlanNormalizer;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.typing.TypeDetail;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds the query of a CREATE VIEW, and records what its names stand for. */
public record ViewDefinitionBinder(StatementBinder binder) {
  private static final int MOST_CHARS = 1 << 20;

  public View bind(SqlStatement.CreateView create) {
    LazilyParsedQuery query = create.query();
    var select = new SqlStatement.Select(create.text(), query);
    LogicalQuery plan = binder.bind(select);
    // Normalization drops what the present user and time make needless, which a reader may need.
    LogicalQuery unfolded = PlanNormalizer.withoutUnusedColumns(binder.plan(select, List.of()));
    requireStorable(create);
    if (plan.nodes()
        .anyMatch(
            node ->
                node.operator() instanceof Scan scan
                    && binder.tables().get(scan.table()).isExternal())) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a view cannot read files outside the cluster; make a table of them");
    }
    List<Field> result = ((ResultSink) plan.root().operator()).fields();
    List<String> names =
        SinkOperatorBuilder.names(create.columns(), result.stream().map(Field::name).toList());
    Supplier<List<TypeDetail>> details = Suppliers.memoize(() -> binder.details(query));
    return new View(
        create.view(),
        query.text(),
        SqlTimeZone.current().name(),
        IntStream.range(0, names.size())
            .mapToObj(i -> new Field(names.get(i), listedType(create, i, result.get(i), details)))
            .toList(),
        query.references().entrySet().stream()
            .map(
                name ->
                    new View.Input(
                        name.getKey(), name.getValue(), columns(name.getValue(), unfolded)))
            .toList(),
        0);
  }

  /**
   * A view that is replaced must keep its types. But nobody wrote the scale of a computed number,
   * which changes with its constants, the statistics and the release, so the old type stands for
   * the new one.
   */
  private DataType listedType(
      SqlStatement.CreateView create,
      int position,
      Field result,
      Supplier<List<TypeDetail>> details) {
    Optional<View> old =
        create.orReplace() ? binder.tables().findView(create.view()) : Optional.empty();
    return old.filter(view -> position < view.fields().size())
        .filter(
            view ->
                view.query().equals(create.query().text())
                    || details.get().get(position) != TypeDetail.Simple.DECLARED_SCALE)
        .map(view -> view.fields().get(position).type())
        .filter(type -> type.kind() == DataType.Kind.DECIMAL && result.type().kind() == type.kind())
        .orElse(result.type());
  }

  private static void requireStorable(SqlStatement.CreateView create) {
    if (create.query().text().length() > MOST_CHARS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a view's query may have %,d characters; split it into several views"
              .formatted(MOST_CHARS));
    }
    if (!ObjectNames.isTemporary(create.view())
        && create.reads().stream().anyMatch(ObjectNames::isTemporary)) {
      throw new StowageException(
          SqlState.INVALID_TABLE_DEFINITION,
          "view \"%s\" would outlive a temporary table that it reads; use CREATE TEMPORARY VIEW"
              .formatted(create.view()));
    }
  }

  /** A view never loses a column, so all those of another view may count as used. */
  private List<View.InputColumn> columns(String relation, LogicalQuery plan) {
    Optional<View> view = binder.tables().findView(relation);
    List<Field> fields =
        view.map(View::fields).orElseGet(() -> binder.tables().get(relation).fields());
    Set<Integer> scanned =
        plan.nodes()
            .flatMap(
                node ->
                    node.operator() instanceof Scan scan && scan.table().equals(relation)
                        ? scan.fields().stream()
                        : Stream.empty())
            .collect(Collectors.toSet());
    return IntStream.range(0, fields.size())
        .mapToObj(
            i ->
                new View.InputColumn(
                    new Field(fields.get(i).name(), fields.get(i).type()),
                    Optional.of(fields.get(i).name()),
                    view.isPresent() || scanned.contains(i)))
        .toList();
  }
}
