package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.analyzer.SqlFunctionBinder;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.FunctionDeclaration;
import io.stowage.sql.parser.ViewFileCalls;
import io.stowage.sql.rewrite.PlanNormalizer;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds the query of a CREATE VIEW, and records what its names stand for. */
public record ViewDefinitionBinder(StatementBinder binder) {
  private static final int MOST_CHARS = 1 << 20;

  public View bind(SqlStatement.CreateView create) {
    if (create.function().isPresent()) {
      return function(create, create.function().get());
    }
    LazilyParsedQuery query = create.query();
    var select = new SqlStatement.Select(create.text(), query);
    LogicalQuery plan = binder.bind(select);
    // Normalization drops what the present user and time make needless, which a reader may need.
    LogicalQuery written = binder.plan(select, List.of());
    LogicalQuery unfolded = PlanNormalizer.withoutUnusedColumns(written);
    requireStorable(create);
    requireConstantCalls(query.text(), written);
    List<Field> result = ((ResultSink) plan.root().operator()).fields();
    List<String> names =
        SinkOperatorBuilder.names(create.columns(), result.stream().map(Field::name).toList());
    List<DataType> types = listedTypes(create, typesOf(result));
    return new View(
        create.view(),
        ViewFileCalls.pinned(query.text(), call -> binder.tables().get(call.toString()).fields()),
        SqlTimeZone.current().name(),
        IntStream.range(0, names.size())
            .mapToObj(i -> new Field(names.get(i), types.get(i)))
            .toList(),
        withTablesOfRows(query.references()).entrySet().stream()
            .map(
                name ->
                    new View.Input(
                        name.getKey(),
                        withSystemSchema(name.getValue()),
                        columns(name.getValue(), unfolded),
                        binder.tables().findView(name.getValue()).map(View::version).orElse(0L)))
            .toList(),
        0);
  }

  /** A function that returns a table's rows lends the view that table's columns. */
  private Map<String, String> withTablesOfRows(Map<String, String> references) {
    Map<String, String> all = new LinkedHashMap<>(references);
    references.forEach(
        (written, name) ->
            binder
                .tables()
                .findView(name)
                .filter(View::isFunction)
                .flatMap(
                    function ->
                        FunctionDeclaration.parse(TokenCursor.of(function.query()))
                            .tableOfRows(function))
                .ifPresent(table -> all.put(View.Input.rowsOf(written), table)));
    return all;
  }

  /** Without its schema, the catalog would look for a table of pg_catalog in public. */
  private String withSystemSchema(String relation) {
    boolean isBare =
        relation.startsWith("pg_")
            && relation.equals(ObjectNames.localName(relation))
            && binder
                .tables()
                .find(relation)
                .filter(table -> table.layoutVersion() == 0)
                .isPresent();
    return isBare ? ObjectNames.of("pg_catalog", relation) : relation;
  }

  /**
   * A view that is replaced must keep its listed types. But its readers bind its text anew, and may
   * get others than an older release has listed. So the listed type stands for those.
   */
  private List<DataType> listedTypes(SqlStatement.CreateView create, List<DataType> result) {
    Optional<View> old =
        create.orReplace() ? binder.tables().findView(create.view()) : Optional.empty();
    if (old.isEmpty() || typesOf(old.get().fields()).equals(result)) {
      return result;
    }
    List<DataType> listed = typesOf(old.get().fields());
    List<DataType> read = typesAsRead(old.get());

    List<DataType> types = new ArrayList<>(result);
    for (int i = 0; i < Math.min(listed.size(), result.size()); i++) {
      if (result.get(i).equals(read.get(i))) {
        types.set(i, listed.get(i));
      }
    }
    return types;
  }

  private List<DataType> typesAsRead(View view) {
    try {
      return typesOf(binder.resultOf(view));
    } catch (StowageException _) {
      // It reads a table that the new query does not, or this release refuses its text.
      RowSizeAndCancellationGuard.checkCancelled();
      return typesOf(view.fields());
    }
  }

  private static List<DataType> typesOf(List<Field> fields) {
    return fields.stream().map(Field::type).toList();
  }

  private View function(SqlStatement.CreateView create, FunctionDeclaration declared) {
    TokenCursor statement = TokenCursor.of(create.text());
    var _ = statement.takeUntil(token -> token.is("function"));
    View function =
        new View(
            create.view(),
            create.text().substring(statement.peek(1).start()),
            SqlTimeZone.current().name(),
            declared.signature(),
            (declared.isQuoted() ? declared.references() : withTablesOfRows(declared.references()))
                .entrySet().stream()
                    .map(
                        name ->
                            new View.Input(
                                name.getKey(),
                                withSystemSchema(name.getValue()),
                                declared.isQuoted() ? List.of() : knownColumns(name.getValue())))
                    .toList(),
            0,
            true,
            Optional.empty(),
            View.Dialect.FROM_VERSION_7);
    requireStorable(create);
    SqlFunctionBinder.check(
        function, new BindingEnvironment(binder.tables(), List.of(), binder.now(), binder.user()));
    return function;
  }

  /** The columns that a body with RETURN can name. It does not keep them from being dropped. */
  private List<View.InputColumn> knownColumns(String relation) {
    return binder
        .tables()
        .findView(relation)
        .map(View::fields)
        .or(() -> binder.tables().find(relation).map(Table::fields))
        .orElse(List.of())
        .stream()
        .map(
            field ->
                new View.InputColumn(
                    new Field(field.name(), field.type()), Optional.of(field.name()), false))
        .toList();
  }

  private static void requireConstantCalls(String query, LogicalQuery plan) {
    Set<String> constant = ViewFileCalls.tablesOf(query);
    if (plan.nodes()
        .map(LogicalPlan::operator)
        .anyMatch(
            operator ->
                operator instanceof Scan scan
                    && ExternalTableName.parse(scan.table())
                        .filter(call -> call.view().isEmpty())
                        .isPresent()
                    && !constant.contains(scan.table()))) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a view can read only files outside the cluster, and only if their URL and options are written out; make a table of these rows");
    }
  }

  private void requireStorable(SqlStatement.CreateView create) {
    if (create.reads().stream().anyMatch(PastTableName::isOne)) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a view cannot read a table FOR ... AS OF, since that version will expire; CLONE it instead");
    }
    if (create.query().text().length() > MOST_CHARS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a view's query may have %,d characters; split it into several views"
              .formatted(MOST_CHARS));
    }
    if (!ObjectNames.isTemporary(create.view())
        && create.function().isEmpty()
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
