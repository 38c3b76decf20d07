package io.stowage.sql.bind;

import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.limit.PlanningClock;
import io.stowage.model.limit.PlanningMemory;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.View;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.analyzer.AnalyzedQuery;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.analyzer.GatheredParameters;
import io.stowage.sql.analyzer.GivenRows;
import io.stowage.sql.analyzer.UniqueKeyEffects;
import io.stowage.sql.analyzer.UntypedReadings;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.ParsedQuery;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.rewrite.PlanComplexityLimit;
import io.stowage.sql.rewrite.PlanNormalizer;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import io.stowage.sql.typing.ArrayTyping;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ExampleConstants;
import io.stowage.sql.typing.TypeCoercion;
import io.stowage.sql.typing.TypeDetail;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Binds statements to the tables of one catalog state. It is immutable, and safe to share.
 *
 * @param now what CURRENT_DATE and now() give
 * @param user what CURRENT_USER gives
 * @param onFilteredView as in {@link PlanNormalizer#normalize(LogicalQuery, Optional)}
 */
public record StatementBinder(
    TableLookup tables,
    ClusterShape cluster,
    Instant now,
    String user,
    Optional<Runnable> onFilteredView) {
  private static final String WARM_UP =
      """
      WITH t AS (SELECT i % 7 AS k, avg(i * 1.5) AS v FROM generate_series(1, 9) g(i) GROUP BY 1)
      SELECT a.k::text || 'x', rank() OVER (ORDER BY a.v DESC), DATE '2024-01-01' + INTERVAL '1 day'
      FROM t a LEFT JOIN t b USING (k)
      WHERE a.k NOT IN (SELECT 1 UNION SELECT 2) AND a.v > (SELECT sum(v) FROM t WHERE k < a.k)
      ORDER BY 1 LIMIT 5
      """;

  public StatementBinder(TableLookup tables, ClusterShape cluster, Instant now, String user) {
    this(tables, cluster, now, user, Optional.empty());
  }

  public StatementBinder(TableLookup tables, ClusterShape cluster, Instant now) {
    this(tables, cluster, now, BuiltInUsers.ADMIN);
  }

  /** Loads and initializes the parser and the binder, which would otherwise delay the first job. */
  public static void warmUp() {
    StatementBinder binder =
        new StatementBinder(TableLookup.of(List.of()), ClusterShape.even(1, 1, 1), Instant.EPOCH);
    binder.bind((SqlStatement.Planned) StatementParser.parseOne(WARM_UP));
  }

  public LogicalQuery bind(SqlStatement.Planned statement) {
    return bind(statement, List.of());
  }

  /** The normalized plan, rooted in a Result or a Write. */
  public LogicalQuery bind(SqlStatement.Planned statement, List<ParameterValue> parameters) {
    return PlanningClock.timed(() -> normalized(statement, parameters));
  }

  /** Likewise, for an INSERT that is to write these rows in place of its VALUES. */
  public LogicalQuery bindWithRows(SqlStatement.Planned insert, GivenRows rows) {
    return PlanningClock.timed(() -> normalized(plan(insert, rows)));
  }

  private LogicalQuery normalized(SqlStatement.Planned statement, List<ParameterValue> parameters) {
    return normalized(planWithOneTypeEach(statement, parameters));
  }

  LogicalQuery normalized(LogicalQuery plan) {
    try {
      LogicalQuery normal = PlanNormalizer.normalize(plan, onFilteredView);
      PlanComplexityLimit.check(normal);
      return normal;
    } catch (StackOverflowError e) {
      throw new StowageException(SqlState.STATEMENT_TOO_COMPLEX, ParsedQuery.TOO_DEEP, e);
    }
  }

  /** Binds again if a parameter without a declared type was read as more than one. */
  private LogicalQuery planWithOneTypeEach(
      SqlStatement.Planned statement, List<ParameterValue> parameters) {
    UntypedReadings readings = new UntypedReadings(false);
    List<BoundExpression> terms = observed(parameters, readings, true);
    LogicalQuery eachAnew;
    try {
      eachAnew = plan(statement, terms, readings);
    } catch (StowageException e) {
      if (!e.state().code().startsWith("22") || parameters.isEmpty()) {
        throw e;
      }
      // A later use may have refused a value that the first type takes: price < $1 AND id < $1.
      UntypedReadings ofNulls = new UntypedReadings(false);
      try {
        var _ =
            ExampleConstants.describing(
                () -> plan(statement, observed(parameters, ofNulls, false), ofNulls));
      } catch (StowageException _) {
        throw e;
      }
      return planWithFirstTypes(statement, terms, firstTypes(parameters, ofNulls))
          .orElseThrow(() -> e);
    }
    return planWithFirstTypes(statement, terms, firstTypes(parameters, readings)).orElse(eachAnew);
  }

  /** Whether each parameter is read as one type, so that its values can be bound as they are. */
  boolean readsEachAsOneType(SqlStatement.Planned statement, List<ParameterValue> parameters) {
    if (parameters.stream().allMatch(parameter -> untypedText(parameter).isEmpty())) {
      return true;
    }
    UntypedReadings readings = new UntypedReadings(false);
    var _ =
        ExampleConstants.describing(
            () -> plan(statement, observed(parameters, readings, false), readings));
    return firstTypes(parameters, readings).isEmpty();
  }

  private static List<BoundExpression> observed(
      List<ParameterValue> parameters, UntypedReadings readings, boolean withValues) {
    List<BoundExpression> terms = new ArrayList<>();
    for (ParameterValue parameter : parameters) {
      Optional<String> text = untypedText(parameter);
      terms.add(
          text.isPresent()
              ? readings.parameter(terms.size(), text.filter(_ -> withValues))
              : term(parameter));
    }
    return terms;
  }

  private static Optional<String> untypedText(ParameterValue parameter) {
    return switch (parameter) {
      case ParameterValue.Untyped untyped -> untyped.text();
      case ParameterValue.Described described -> Optional.of(described.text());
      default -> Optional.empty();
    };
  }

  /** Those that a later use has left, and those that a change of columns has. */
  private static Map<Integer, PgType> firstTypes(
      List<ParameterValue> parameters, UntypedReadings readings) {
    Map<Integer, PgType> first = readings.firstTypesThatWereLeft();
    readings
        .firstTypes()
        .forEach(
            (index, now) -> {
              if (parameters.get(index) instanceof ParameterValue.Described(PgType told, String _)
                  && UntypedReadings.isLeft(told, now)) {
                first.put(index, told);
              }
            });
    return first;
  }

  /** Empty if the first types change nothing, or do not fit all places. */
  private Optional<LogicalQuery> planWithFirstTypes(
      SqlStatement.Planned statement, List<BoundExpression> terms, Map<Integer, PgType> first) {
    if (first.isEmpty()) {
      return Optional.empty();
    }
    first.forEach((index, type) -> terms.set(index, settled(terms.get(index), type)));
    try {
      return Optional.of(plan(statement, terms));
    } catch (StowageException e) {
      // PostgreSQL then has no answer that another could differ from.
      if (e.state().code().startsWith("42") || e.state() == SqlState.FEATURE_NOT_SUPPORTED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static BoundExpression settled(BoundExpression parameter, PgType type) {
    if (type.isArray()) {
      return ArrayTyping.cast(parameter, type.base().type().array());
    }
    DataType held = type.dataType();
    return BoundExpression.of(
            held.isText()
                ? TypeCoercion.to(parameter, held)
                : TypeCoercion.typedLike(parameter, held))
        .with(type.is(PgBaseType.NAME) ? TypeDetail.NAME : TypeDetail.NONE);
  }

  /**
   * Infers the types of a statement's parameters, given those that the client declared, and the
   * columns of its result.
   */
  public StatementDescription describe(SqlStatement statement, List<Optional<DataType>> declared) {
    SqlStatement explained =
        statement instanceof SqlStatement.Explain explain ? explain.statement() : statement;
    if (!(explained instanceof SqlStatement.Planned planned)) {
      return StatementDescription.NOTHING;
    }
    int count = Math.max(declared.size(), planned.parameters());
    UntypedReadings readings = new UntypedReadings(true);
    Map<Integer, PgType> types = new HashMap<>();
    List<BoundExpression> parameters = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int index = i;
      Optional<DataType> type = i < declared.size() ? declared.get(i) : Optional.empty();
      type.ifPresent(known -> types.put(index, PgType.of(known)));
      parameters.add(
          type.map(known -> BoundExpression.of(Literal.nullOf(known)))
              .orElse(readings.parameter(index, Optional.empty())));
    }
    LogicalOperator root =
        PlanningClock.timed(
                () -> ExampleConstants.describing(() -> plan(planned, parameters, readings)))
            .root()
            .operator();
    types.putAll(readings.firstTypes());
    return new StatementDescription(
        IntStream.range(0, count)
            .mapToObj(i -> types.getOrDefault(i, PgBaseType.TEXT.type()))
            .toList(),
        root instanceof ResultSink result && statement instanceof SqlStatement.Select
            ? Optional.of(ResultColumn.of(result.fields()))
            : Optional.empty(),
        readings.instants());
  }

  /** For a statement that has been bound without an error. */
  public UniqueKeyEffects keyEffects(
      SqlStatement.ChangeRows change, List<ParameterValue> parameters) {
    return AnalyzedQuery.keyEffectsOf(
        change.syntax(),
        tables.get(change.table()),
        new BindingEnvironment(
            tables, parameters.stream().map(StatementBinder::term).toList(), now, user));
  }

  /** The constraints that a table with these fields takes over from the one that it replaces. */
  public List<TableConstraint> keptConstraints(
      SqlStatement.CreateTableAs create, List<Field> fields) {
    return tables
        .find(create.table())
        .filter(
            _ ->
                create.ifExists() == SqlStatement.IfExists.REPLACE && !create.excludesConstraints())
        .map(old -> create.isRefresh() ? old.constraints() : old.constraintsFor(fields))
        .orElse(List.of());
  }

  /** The layout of a table that starts empty; without a clause for it, it is unpartitioned. */
  public Layout layout(LayoutClauses clauses, List<Field> fields) {
    return new LayoutBinder(fields, cluster)
        .layout(clauses, new TablePartitioning.Unpartitioned(cluster.slices()));
  }

  /** For each value in a line of a COPY, the position of its field in the table. */
  public List<Integer> positions(SqlStatement.CopyIn copy) {
    return positions(tables.get(copy.table()), copy.columns());
  }

  /** The columns that a view's readers get. */
  List<Field> resultOf(View view) {
    var environment = new BindingEnvironment(tables, List.of(), now, user);
    AnalyzedQuery query = AnalyzedQuery.of(view, environment);
    // The placeholder for a view that a repeated transaction could not create has no real query.
    if (query.fields().size() != view.fields().size()) {
      return view.fields();
    }
    LogicalQuery plan = new SinkOperatorBuilder(cluster).result(query);
    return ((ResultSink) plan.root().operator()).fields();
  }

  /** The plan as it is before normalization. */
  LogicalQuery plan(SqlStatement.Planned statement, List<BoundExpression> parameters) {
    return plan(statement, parameters, new UntypedReadings(false));
  }

  private LogicalQuery plan(
      SqlStatement.Planned statement, List<BoundExpression> parameters, UntypedReadings readings) {
    var environment = new BindingEnvironment(tables, parameters, now, user, readings);
    SinkOperatorBuilder roots = new SinkOperatorBuilder(cluster);
    return switch (statement) {
      case SqlStatement.Select select ->
          analyze(select.query(), environment, List.of(), roots::result);
      case SqlStatement.CopyOut copy ->
          analyze(copy.query(), environment, List.of(), roots::result);
      case SqlStatement.WriteToIceberg iceberg -> plan(iceberg.write(), parameters, readings);
      case SqlStatement.CopyToLocation copy ->
          analyze(copy.query(), environment, List.of(), query -> roots.export(copy, query));
      case SqlStatement.CreateTableAs refresh
          when refresh.isRefresh() && refresh.materializing().orElseThrow().withData() ->
          withClientErrors(
              refresh.query().tokens().getFirst(),
              () ->
                  roots.create(
                      refresh,
                      AnalyzedQuery.of(tables.findView(refresh.table()).orElseThrow(), environment),
                      fields -> keptConstraints(refresh, fields)));
      case SqlStatement.CreateTableAs create ->
          analyze(
              create.query(),
              environment,
              List.of(),
              query -> roots.create(create, query, fields -> keptConstraints(create, fields)));
      case SqlStatement.Insert insert -> {
        Table table = tables.get(insert.table());
        List<Integer> positions = positions(table, insert.columns());
        List<Field> targets = positions.stream().map(table.fields()::get).toList();
        yield analyze(
            insert.query(),
            environment,
            targets,
            query -> readings.writingOutputs(() -> roots.insert(insert, table, query)));
      }
      case SqlStatement.ChangeRows change -> {
        Table table = tables.get(change.table());
        yield withClientErrors(
            change.body().tokens().getFirst(),
            () -> roots.changedRows(AnalyzedQuery.of(change.syntax(), table, environment)));
      }
      case SqlStatement.SetLayout alter -> {
        Table table = tables.get(alter.table());
        yield roots.rewrite(table, alter.layout(), AnalyzedQuery.of(table, environment));
      }
    };
  }

  private static LogicalQuery analyze(
      LazilyParsedQuery text,
      BindingEnvironment environment,
      List<Field> targets,
      Function<AnalyzedQuery, LogicalQuery> root) {
    PlanningMemory.holdAtLeast(PlanningMemory.ofTokens(text.tokens().size()));
    return withClientErrors(
        text.tokens().getFirst(),
        () -> root.apply(AnalyzedQuery.of(text.syntax(), environment, targets)));
  }

  /** Turns any failure into an error that a client can be sent. */
  private static LogicalQuery withClientErrors(SqlToken start, Supplier<LogicalQuery> analysis) {
    try {
      return start.locateErrors(analysis);
    } catch (StowageException | GatheredParameters.Cut e) {
      throw e;
    } catch (StackOverflowError e) {
      throw start.error(SqlState.STATEMENT_TOO_COMPLEX, ParsedQuery.TOO_DEEP);
    } catch (RuntimeException e) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "planning failed on this query; please report it, and try writing it another way",
          e);
    }
  }

  public List<Integer> positions(Table table, List<SqlToken> columns) {
    return columns.isEmpty()
        ? IntStream.range(0, table.fields().size()).boxed().toList()
        : new LayoutBinder(table.fields(), cluster).positions(columns);
  }

  static BoundExpression term(ParameterValue parameter) {
    return switch (parameter) {
      case ParameterValue.Untyped(Optional<String> text) -> BoundExpression.Untyped.of(text);
      case ParameterValue.Described(PgType _, String text) ->
          BoundExpression.Untyped.of(Optional.of(text));
      // Drivers declare their strings as VARCHAR.
      case ParameterValue.Typed(Literal literal) ->
          BoundExpression.of(
              literal.type().equals(DataType.TEXT) && !(literal.value() instanceof Value.Null)
                  ? new Literal(literal.value(), CharacterType.VARCHAR)
                  : literal);
      case ParameterValue.Text(String text) -> BoundExpression.text(text);
      case ParameterValue.Padded(String text) ->
          BoundExpression.of(new Literal(new Value.Text(text), CharacterType.BPCHAR));
      case ParameterValue.TypedArray(PgType type, String text) ->
          ArrayTyping.cast(BoundExpression.Untyped.of(Optional.of(text)), type);
    };
  }
}
