package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.syntax.QuerySyntax;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.validate.AggregatingScope;
import org.apache.calcite.sql.validate.SelectScope;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.jspecify.annotations.Nullable;

/** Calcite's validator, for masked queries: it checks scopes, grouping and the use of windows. */
final class Validator extends SqlValidatorImpl {
  private static final SqlValidator.Config CONFIG =
      SqlValidator.Config.DEFAULT
          .withIdentifierExpansion(true)
          .withTypeCoercionEnabled(false)
          .withCallRewrite(false);

  /** How Calcite words a fault, and what we make of it; the first that fits. */
  private static final List<Wording> WORDINGS =
      List.of(
          new Wording(
              "Column '(.*?)' not found.*",
              SqlState.UNDEFINED_COLUMN,
              "column \"$1\" does not exist"),
          new Wording(
              "Table '(.*?)' not found.*", SqlState.UNDEFINED_TABLE, "FROM has no table \"$1\""),
          new Wording(
              "Column '(.*)' is ambiguous",
              SqlState.AMBIGUOUS_COLUMN,
              "column \"$1\" is ambiguous; qualify it with its table"),
          new Wording(
              "Expression '(?:\0\\d+\\.)?(.*)' is not being grouped",
              SqlState.GROUPING_ERROR,
              "column \"$1\" must be in GROUP BY or in an aggregate"),
          new Wording(
              "Expression '(.*)' is not in the select clause",
              SqlState.INVALID_COLUMN_REFERENCE,
              "with SELECT DISTINCT, \"$1\" in ORDER BY must be in the select list"),
          new Wording(
              "Values passed to .* operator must have compatible types|Cannot apply .*",
              SqlState.SYNTAX_ERROR,
              "the subquery has the wrong number of columns"),
          new Wording("Duplicate relation.*", SqlState.DUPLICATE_ALIAS, "$0"),
          new Wording("Window.*|.*frame boundary.*|RANGE clause.*", SqlState.WINDOWING_ERROR, "$0"),
          new Wording(".*(?:[Aa]ggregate|GROUPING).*", SqlState.GROUPING_ERROR, "$0"),
          new Wording(".*", SqlState.SYNTAX_ERROR, "$0"));

  private record Wording(Pattern pattern, SqlState state, String replacement) {
    Wording(String pattern, SqlState state, String replacement) {
      this(Pattern.compile(pattern, Pattern.DOTALL), state, replacement);
    }
  }

  private final Masks masks;
  private final Set<SqlSelect> resolved = Collections.newSetFromMap(new IdentityHashMap<>());

  Validator(Masks masks, CalciteCatalogReader catalog) {
    super(SqlStdOperatorTable.instance(), catalog, catalog.getTypeFactory(), CONFIG);
    this.masks = masks;
  }

  static StowageException explain(CalciteContextException fault, QuerySyntax syntax) {
    String message =
        String.valueOf(Objects.requireNonNullElse(fault.getCause(), fault).getMessage());
    Wording wording =
        WORDINGS.stream()
            .filter(w -> w.pattern().matcher(message).matches())
            .findFirst()
            .orElseThrow();
    return syntax
        .tokenOnLine(fault.getPosLine())
        .error(
            wording.state(),
            wording
                .pattern()
                .matcher(message)
                .replaceFirst(wording.replacement())
                .replace("\0", ""));
  }

  @Override
  protected void validateSelect(SqlSelect select, RelDataType targetRowType) {
    if (resolved.add(select)) {
      new SelectNames(
              masks, new FromColumns(masks, select.getFrom(), (SelectScope) getFromScope(select)))
          .resolve(select);
    }
    super.validateSelect(select, targetRowType);
  }

  /** As Calcite's, which however also refuses the window functions of a subquery. */
  @Override
  protected void validateHavingClause(SqlSelect select) {
    SqlNode having = select.getHaving();
    if (having != null) {
      refuseWindows(having);
      AggregatingScope scope = (AggregatingScope) getSelectScope(select);
      scope.checkAggregateExpr(having, true);
      having.validate(this, scope);
      deriveType(scope, having);
    }
  }

  private void refuseWindows(SqlNode node) {
    if (node.getKind() == SqlKind.OVER) {
      throw masks
          .syntax()
          .token(node)
          .error(SqlState.WINDOWING_ERROR, "HAVING cannot hold a window function");
    }
    if (node instanceof SqlCall call && !call.isA(SqlKind.QUERY)) {
      call.getOperandList().forEach(this::refuseWindows);
    }
  }

  /** SQL has the enclosing query compute an aggregate of its columns; Calcite would not. */
  @Override
  public void validateAggregateParams(
      SqlCall call,
      @Nullable SqlNode filter,
      @Nullable SqlNodeList distinct,
      @Nullable SqlNodeList order,
      SqlValidatorScope scope) {
    super.validateAggregateParams(call, filter, distinct, order, scope);
    if (outerness(call).distinct().toList().equals(List.of(true))) {
      throw masks.syntax().token(call).unsupported("an aggregate of only outer columns");
    }
  }

  /** For each column that an expression reads, whether it is an enclosing query's. */
  private static Stream<Boolean> outerness(@Nullable SqlNode node) {
    if (!(node instanceof SqlCall call)) {
      return node instanceof SqlIdentifier ? Stream.of(false) : Stream.empty();
    }
    boolean isOuter = call.getOperator() instanceof Opaque opaque && opaque.isOuterColumn();
    return isOuter || call.isA(SqlKind.QUERY)
        ? Stream.of(isOuter)
        : call.getOperandList().stream().flatMap(Validator::outerness);
  }

  /** A column called {@code user} or {@code pi} is a column. */
  @Override
  public @Nullable SqlCall makeNullaryCall(SqlIdentifier name) {
    return null;
  }
}
