package io.stowage.sql.bind;

import io.stowage.columns.function.LosslessCasts;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.FunctionHistory;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.sql.analyzer.AnalyzedQuery;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import io.stowage.sql.typing.MathFunctionSignatures;
import io.stowage.sql.typing.TimeZoneFunctionSignatures;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Resolves the expression of SUBPARTITIONED BY. It is bound and normalized as the query {@code
 * SELECT expression FROM table}, so it takes the same form as it does in a query's filter.
 */
record SubpartitioningBinder(List<Field> fields, ClusterShape cluster) {
  private static final String TABLE = "subpartitioned";
  private static final int MOST_TOKENS = 200;
  static final Set<String> SESSION_VALUES =
      SqlToken.words(
          "now transaction_timestamp statement_timestamp current_date current_timestamp localtime localtimestamp current_user session_user current_role current_schema");
  private static final Set<String> BEFORE_TYPE_NAME = SqlToken.words(":: as");

  /** The last token only marks the end of the expression. */
  Subpartitioning bind(List<SqlToken> written) {
    SqlToken first = written.getFirst();
    List<SqlToken> tokens = written.subList(0, written.size() - 1);
    if (tokens.size() > MOST_TOKENS) {
      throw invalid(first, "is too long");
    }
    for (SqlToken token : tokens) {
      if (token.isOneOf(SESSION_VALUES) || token.kind() == SqlToken.Kind.PARAMETER) {
        throw invalid(token, "must depend on nothing but the row");
      }
    }
    LogicalPlan root =
        new StatementBinder(tables(), cluster, Instant.EPOCH)
            .bind(new SqlStatement.Select("", query(written)))
            .root();
    List<Column> results = ((ResultSink) root.operator()).columns();
    Expr expression = results.getFirst();
    LogicalPlan input = root.inputs().getFirst();
    while (input.operator() instanceof Project project) {
      expression = expression.substitute(column -> valueOf(column, project));
      input = input.inputs().getFirst();
    }
    if (results.size() > 1
        || !(input.operator() instanceof Scan scan)
        || expression.columns().findAny().isEmpty()) {
      throw invalid(
          first,
          "must compute one value from the row's columns, without aggregates, windows or subqueries");
    }
    if (expression.type().isFloatingPoint()) {
      throw invalid(first, "cannot be a floating-point number; cast it to an integer");
    }
    expression = ExpressionSimplifier.withoutLabel(expression);
    // A month of DATEs is the same in every zone, and so must its subpartition's value be.
    expression = TimeZoneFunctionSignatures.truncatedDate(expression).orElse(expression);
    expression = withOneFormForEachValue(expression);

    List<Column> read = expression.columns().distinct().toList();
    List<Integer> positions =
        read.stream().map(column -> scan.fields().get(scan.columns().indexOf(column))).toList();
    return new Subpartitioning(
        positions,
        expression.substitute(
            column -> Subpartitioning.placeholder(read.indexOf(column) + 1, column.type())),
        withPlaceholders(
            tokens, positions.stream().map(field -> fields.get(field).name()).toList()),
        FunctionHistory.hasChanged(expression));
  }

  /** A file of 1.5 and 1.50 records 1.5. */
  private static Expr withOneFormForEachValue(Expr expression) {
    if (!expression.type().equals(NumericType.PLAIN)) {
      return expression;
    }
    Expr bare = LosslessCasts.unwrap(expression);
    return bare.type().equals(NumericType.PLAIN) ? MathFunctionSignatures.trimScale(bare, 0) : bare;
  }

  /** SQL's type of a stored expression, which itself has the type that this one is held as. */
  DataType declaredTypeOf(Subpartitioning stored) {
    try {
      return AnalyzedQuery.of(
              query(tokensOf(stored)).syntax(),
              new BindingEnvironment(tables(), List.of(), Instant.EPOCH, BuiltInUsers.ADMIN),
              List.of())
          .fields()
          .getFirst()
          .value()
          .type();
    } catch (StowageException e) {
      // Only an older release accepted this expression.
      return stored.type();
    }
  }

  /** See {@link FormerNumericDigits}. */
  boolean computesFormerDigits(Subpartitioning stored) {
    try {
      return FormerNumericDigits.mayDiffer(
          stored.expression(), bind(tokensOf(stored)).expression());
    } catch (StowageException e) {
      // No WHERE of this release has this expression.
      RowSizeAndCancellationGuard.checkCancelled();
      return false;
    }
  }

  private List<SqlToken> tokensOf(Subpartitioning stored) {
    String text = "SELECT " + stored.sql(field -> SqlIdentifiers.quote(fields.get(field).name()));
    List<SqlToken> tokens = ((SqlStatement.Select) StatementParser.parseOne(text)).query().tokens();
    return tokens.subList(1, tokens.size());
  }

  private static LazilyParsedQuery query(List<SqlToken> written) {
    SqlToken end = written.getLast();
    List<SqlToken> tokens = new ArrayList<>(written.subList(0, written.size() - 1));
    tokens.addFirst(written.getFirst().synthetic(SqlToken.Kind.WORD, "select"));
    tokens.addAll(
        List.of(
            end.synthetic(SqlToken.Kind.WORD, "from"),
            end.synthetic(SqlToken.Kind.WORD, TABLE).under(NameResolution.PUBLIC),
            end));
    return new LazilyParsedQuery(tokens);
  }

  private TableLookup tables() {
    return TableLookup.of(List.of(TableDefinition.standIn(TABLE, fields, List.of())));
  }

  private static Expr valueOf(Column column, Project project) {
    return project.assignments().stream()
        .filter(assignment -> assignment.column().equals(column))
        .map(Project.Assignment::value)
        .findFirst()
        .orElse(column);
  }

  /**
   * The expression's text, with {@code $n} for the n-th of these columns, so that they can be
   * renamed.
   */
  private static String withPlaceholders(List<SqlToken> tokens, List<String> columns) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < tokens.size(); i++) {
      SqlToken token = tokens.get(i);
      text.append(i > 0 && tokens.get(i - 1).end() < token.start() ? " " : "");
      if (token.kind() == SqlToken.Kind.STRING) {
        text.append('\'').append(token.value().replace("'", "''")).append('\'');
      } else if (token.isName() && columns.contains(token.value()) && isColumn(tokens, i)) {
        text.append('$').append(columns.indexOf(token.value()) + 1);
      } else {
        text.append(token.kind() == SqlToken.Kind.QUOTED_NAME ? token.value() : token.toString());
      }
    }
    return text.toString();
  }

  /**
   * A column may have the name of a function, a type or a field of EXTRACT, as {@code date} does.
   */
  private static boolean isColumn(List<SqlToken> tokens, int index) {
    boolean startsCallOrLiteral =
        index + 1 < tokens.size()
            && (tokens.get(index + 1).is("(")
                || tokens.get(index + 1).kind() == SqlToken.Kind.STRING);
    boolean isType = index > 0 && tokens.get(index - 1).isOneOf(BEFORE_TYPE_NAME);
    boolean isExtractedField = index > 1 && tokens.get(index - 2).is("extract");
    return !startsCallOrLiteral && !isType && !isExtractedField;
  }

  private static StowageException invalid(SqlToken where, String problem) {
    return where.error(
        SqlState.INVALID_TABLE_DEFINITION, "the expression of SUBPARTITIONED BY " + problem);
  }
}
