package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Literal;
import io.stowage.sql.calcite.FromColumns.Named;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.util.Litmus;

/**
 * Settles which names in one SELECT mean an input column and which an output column. PostgreSQL
 * prefers the output only for a bare name in ORDER BY; Calcite prefers it far more often.
 */
final class SelectNames {
  private final Masks masks;
  private final FromColumns from;
  private final List<Named> outputs = new ArrayList<>();

  SelectNames(Masks masks, FromColumns from) {
    this.masks = masks;
    this.from = from;
  }

  void resolve(SqlSelect select) {
    select.setSelectList(selectList(select.getSelectList()));
    if (select.getWhere() != null) {
      select.setWhere(from.qualify(select.getWhere(), _ -> Optional.empty()));
    }
    if (select.getGroup() != null) {
      select.setGroupBy((SqlNodeList) grouping(select.getGroup()));
    }
    if (select.getHaving() != null) {
      select.setHaving(inputFirst(select.getHaving()));
    }
    List<SqlNode> order = Objects.requireNonNullElse(select.getOrderList(), Masks.list(List.of()));
    if (select.getQualify() instanceof SqlNodeList distinctOn) {
      select.setQualify(firstOfEach(distinctOn, order));
    }
    if (!order.isEmpty()) {
      select.setOrderBy(
          Masks.list(
              order.stream().map(key -> Masks.withinDirection(key, this::sortKey)).toList()));
    }
  }

  private SqlNodeList selectList(List<SqlNode> items) {
    for (SqlNode item : items) {
      if (item instanceof SqlCall renaming
          && renaming.operand(0) instanceof SqlIdentifier star
          && star.isStar()) {
        outputs.addAll(from.expand(star));
        rename(renaming.getOperandList().subList(1, renaming.operandCount()));
      } else if (item instanceof SqlCall aliased) {
        String name = aliased.<SqlIdentifier>operand(1).getSimple();
        outputs.add(new Named(name, from.qualify(aliased.operand(0), _ -> Optional.empty())));
      } else {
        outputs.addAll(from.expand((SqlIdentifier) item));
      }
    }
    OutputNames names = new OutputNames();
    return Masks.list(
        outputs.stream().map(o -> Masks.alias(o.value(), names.unique(o.name()))).toList());
  }

  private void rename(List<SqlNode> names) {
    if (names.size() > outputs.size()) {
      throw masks
          .syntax()
          .token(names.getFirst())
          .error(SqlState.INVALID_COLUMN_REFERENCE, SourceMask.TOO_MANY_ALIASES);
    }
    for (int i = 0; i < names.size(); i++) {
      outputs.set(i, new Named(((SqlIdentifier) names.get(i)).getSimple(), outputs.get(i).value()));
    }
  }

  private SqlNode grouping(SqlNode node) {
    return switch (node) {
      case SqlNodeList list -> Masks.list(list.stream().map(this::grouping).toList());
      case SqlCall call when call.isA(QueryMask.GROUPINGS) ->
          call.getOperator()
              .createCall(
                  call.getParserPosition(),
                  call.getOperandList().stream().map(this::grouping).toList());
      case SqlLiteral position -> outputs.get(index(position)).value();
      default -> inputFirst(node);
    };
  }

  /** An output column is given by its position, so that it is not computed again. */
  private SqlNode sortKey(SqlNode key) {
    OptionalInt output = outputIndex(key);
    return output.isEmpty()
        ? inputFirst(key)
        : SqlLiteral.createExactNumeric(
            Integer.toString(output.getAsInt() + 1), key.getParserPosition());
  }

  private SqlNode outputFirst(SqlNode key) {
    return output(key).orElseGet(() -> inputFirst(key));
  }

  private Optional<SqlNode> output(SqlNode key) {
    return outputIndex(key).stream().mapToObj(index -> outputs.get(index).value()).findFirst();
  }

  private SqlNode inputFirst(SqlNode expression) {
    return from.qualify(expression, this::output);
  }

  private OptionalInt outputIndex(SqlNode key) {
    if (key instanceof SqlLiteral position) {
      return OptionalInt.of(index(position));
    }
    if (!(key instanceof SqlIdentifier name && name.isSimple())) {
      return OptionalInt.empty();
    }
    int[] found =
        IntStream.range(0, outputs.size())
            .filter(i -> outputs.get(i).name().equals(name.getSimple()))
            .toArray();
    for (int other : found) {
      if (!outputs.get(other).value().equalsDeep(outputs.get(found[0]).value(), Litmus.IGNORE)) {
        throw masks
            .syntax()
            .token(name)
            .error(
                SqlState.AMBIGUOUS_COLUMN,
                "the select list has several columns named \"%s\"".formatted(name.getSimple()));
      }
    }
    return IntStream.of(found).findFirst();
  }

  private int index(SqlLiteral position) {
    int index = position.intValue(true) - 1;
    if (index < 0 || index >= outputs.size()) {
      throw masks
          .syntax()
          .token(position)
          .error(
              SqlState.INVALID_COLUMN_REFERENCE, "the select list has no position " + (index + 1));
    }
    return index;
  }

  /** DISTINCT ON, as the condition that a row is the first with its keys. */
  private SqlNode firstOfEach(List<SqlNode> keys, List<SqlNode> order) {
    SqlNode at = keys.getFirst();
    SqlParserPos position = at.getParserPosition();
    SqlWindow window =
        SqlWindow.create(
            null,
            null,
            Masks.list(keys.stream().map(this::outputFirst).toList()),
            Masks.list(
                order.stream().map(key -> Masks.withinDirection(key, this::outputFirst)).toList()),
            SqlLiteral.createBoolean(false, position),
            null,
            null,
            null,
            SqlWindow.createExcludeNoOthers(position),
            position);
    Token name = masks.syntax().token(at).standIn(Token.Kind.WORD, "row_number");
    SqlNode number =
        SqlStdOperatorTable.OVER.createCall(
            position, new OpaqueAggregate(name, true).createCall(position), window);
    return masks.condition(
        masks.call("=", at, number, masks.constants().of(Term.of(Literal.bigint(1)), at)));
  }
}
