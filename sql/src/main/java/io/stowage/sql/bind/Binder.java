package io.stowage.sql.bind;

import io.stowage.model.access.Users;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Cluster;
import io.stowage.model.layout.Layout;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.Query;
import io.stowage.model.plan.Result;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.Tables;
import io.stowage.model.type.DataType;
import io.stowage.sql.analyzer.AnalyzedQuery;
import io.stowage.sql.analyzer.Environment;
import io.stowage.sql.parser.ParsedQuery;
import io.stowage.sql.rewrite.Normalizer;
import io.stowage.sql.rewrite.PlanComplexity;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.sql.statement.QueryText;
import io.stowage.sql.statement.Statement;
import io.stowage.sql.statement.StatementParser;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Term;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Binds statements to the tables of one catalog state. It is immutable, and safe to share.
 *
 * @param now what CURRENT_DATE and now() give
 * @param user what CURRENT_USER gives
 */
public record Binder(Tables tables, Cluster cluster, Instant now, String user) {
  private static final String WARM_UP =
      """
      WITH t AS (SELECT i % 7 AS k, avg(i * 1.5) AS v FROM generate_series(1, 9) g(i) GROUP BY 1)
      SELECT a.k::text || 'x', rank() OVER (ORDER BY a.v DESC), DATE '2024-01-01' + INTERVAL '1 day'
      FROM t a LEFT JOIN t b USING (k)
      WHERE a.k NOT IN (SELECT 1 UNION SELECT 2) AND a.v > (SELECT sum(v) FROM t WHERE k < a.k)
      ORDER BY 1 LIMIT 5
      """;

  public Binder(Tables tables, Cluster cluster, Instant now) {
    this(tables, cluster, now, Users.ADMIN);
  }

  /** Loads and initializes the parser and the binder, which would otherwise delay the first job. */
  public static void warmUp() {
    Binder binder = new Binder(Tables.of(List.of()), Cluster.even(1, 1, 1), Instant.EPOCH);
    binder.bind((Statement.Planned) StatementParser.parseOne(WARM_UP));
  }

  public Query bind(Statement.Planned statement) {
    return bind(statement, List.of());
  }

  /** The normalized plan, rooted in a Result or a Write. */
  public Query bind(Statement.Planned statement, List<Parameter> parameters) {
    Query plan = plan(statement, parameters.stream().map(Binder::term).toList());
    try {
      Query normal = Normalizer.normalize(plan);
      PlanComplexity.check(normal);
      return normal;
    } catch (StackOverflowError e) {
      throw new StowageException(SqlState.STATEMENT_TOO_COMPLEX, ParsedQuery.TOO_DEEP, e);
    }
  }

  /**
   * Infers the types of a statement's parameters, given those that the client declared, and the
   * columns of its result.
   */
  public Description describe(Statement statement, List<Optional<DataType>> declared) {
    Statement explained =
        statement instanceof Statement.Explain explain ? explain.statement() : statement;
    if (!(explained instanceof Statement.Planned planned)) {
      return new Description(List.of(), Optional.empty());
    }
    int count = Math.max(declared.size(), planned.parameters());
    Map<Integer, DataType> types = new HashMap<>();
    List<Term> parameters = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int index = i;
      Optional<DataType> type = i < declared.size() ? declared.get(i) : Optional.empty();
      type.ifPresent(known -> types.put(index, known));
      parameters.add(
          type.map(known -> Term.of(Literal.nullOf(known)))
              .orElse(
                  new Term.Untyped(
                      Optional.empty(), Optional.of(found -> types.putIfAbsent(index, found)))));
    }
    LogicalOperator root = plan(planned, parameters).root().operator();
    return new Description(
        IntStream.range(0, count).mapToObj(i -> types.getOrDefault(i, DataType.TEXT)).toList(),
        root instanceof Result result && statement instanceof Statement.Select
            ? Optional.of(result.fields())
            : Optional.empty());
  }

  /** The layout of a table that starts empty; without a clause for it, it is unpartitioned. */
  public Layout layout(LayoutClauses clauses, List<Field> fields) {
    LayoutBinder binder = new LayoutBinder(fields, cluster);
    return new Layout(
        binder.spread(
            clauses.spreading().orElse(new LayoutClauses.Unpartitioned(OptionalInt.empty()))),
        binder.order(clauses.sortedBy()));
  }

  /** For each value in a line of a COPY, the position of its field in the table. */
  public List<Integer> positions(Statement.CopyIn copy) {
    return positions(tables.get(copy.table()), copy.columns());
  }

  /** The plan as it is before normalization. */
  Query plan(Statement.Planned statement, List<Term> parameters) {
    Environment environment = new Environment(tables, parameters, now, user);
    Roots roots = new Roots(cluster);
    return switch (statement) {
      case Statement.Select select ->
          analyze(select.query(), environment, List.of(), roots::result);
      case Statement.CopyOut copy -> analyze(copy.query(), environment, List.of(), roots::result);
      case Statement.CreateTableAs create ->
          analyze(create.query(), environment, List.of(), query -> roots.create(create, query));
      case Statement.Insert insert -> {
        Table table = tables.get(insert.table());
        List<Integer> positions = positions(table, insert.columns());
        List<Field> targets = positions.stream().map(table.fields()::get).toList();
        yield analyze(
            insert.query(),
            environment,
            targets,
            query -> roots.insert(insert, table, positions, query));
      }
      case Statement.SetLayout alter -> {
        Table table = tables.get(alter.table());
        yield roots.rewrite(table, alter.layout(), AnalyzedQuery.of(table, environment));
      }
    };
  }

  /** Analyzes a query, and turns any failure into an error that a client can be sent. */
  private static Query analyze(
      QueryText text,
      Environment environment,
      List<Field> targets,
      Function<AnalyzedQuery, Query> root) {
    Token start = text.tokens().getFirst();
    try {
      return start.blame(() -> root.apply(AnalyzedQuery.of(text.syntax(), environment, targets)));
    } catch (StowageException e) {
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

  private List<Integer> positions(Table table, List<Token> columns) {
    return columns.isEmpty()
        ? IntStream.range(0, table.fields().size()).boxed().toList()
        : new LayoutBinder(table.fields(), cluster).positions(columns);
  }

  private static Term term(Parameter parameter) {
    return switch (parameter) {
      case Parameter.Untyped(Optional<String> text) -> Term.Untyped.of(text);
      case Parameter.Typed(Literal literal) -> Term.of(literal);
    };
  }
}
