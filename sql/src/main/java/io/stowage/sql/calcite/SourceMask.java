package io.stowage.sql.calcite;

import io.stowage.model.error.SqlState;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.Tables;
import io.stowage.sql.text.TableName;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Gives each table, series and VALUES of one query a leaf, in a schema that holds nothing else. */
final class SourceMask {
  static final String TOO_MANY_ALIASES = "there are more aliases than columns";
  static final String SERIES = "generate_series";

  private final Masks masks;
  private final Tables tables;
  private final CalciteSchema schema = CalciteSchema.createRootSchema(false, false);
  private int invented;

  SourceMask(Masks masks, Tables tables) {
    this.masks = masks;
    this.tables = tables;
  }

  CalciteSchema schema() {
    return schema;
  }

  /** {@code aliases}, here and below, are the source's and then its first columns'. */
  SqlNode table(SqlIdentifier written, List<String> aliases) {
    List<String> name = masks.syntax().names(written);
    Table table = masks.syntax().token(written).blame(() -> tables.get(TableName.of(name)));
    List<String> columns = table.fields().stream().map(Field::name).toList();
    return leaf(
        new Origin.Stored(table),
        columns,
        aliases.isEmpty() ? List.of(name.getLast()) : aliases,
        written);
  }

  SqlNode function(SqlCall call, ExpressionMask expressions, List<String> aliases) {
    Token name = masks.syntax().operatorToken(call);
    if (!name.value().equals(SERIES)) {
      throw name.error(SqlState.UNDEFINED_FUNCTION, "FROM takes no function but generate_series");
    }

    List<Term> arguments =
        ConstantMask.read(expressions.mask(call.getOperandList()))
            .orElseThrow(() -> name.unsupported("generate_series of anything but constants"));
    List<String> names = aliases.isEmpty() ? List.of(name.value()) : aliases;
    return leaf(
        new Origin.Sequence(name, names.getLast(), arguments),
        List.of(names.getLast()),
        names,
        call);
  }

  /** VALUES as a query, each cell assigned to its target if there is one. */
  SqlNode values(SqlCall written, ExpressionMask expressions, List<Field> targets) {
    List<List<SqlNode>> rows = new ArrayList<>();
    for (SqlNode row : written.getOperandList()) {
      List<SqlNode> cells = ((SqlCall) row).getOperandList();
      if (!rows.isEmpty() && cells.size() != rows.getFirst().size()) {
        throw masks
            .syntax()
            .token(row)
            .error(SqlState.SYNTAX_ERROR, "the rows of VALUES differ in length");
      }
      rows.add(
          IntStream.range(0, cells.size())
              .mapToObj(
                  i ->
                      i < targets.size()
                          ? assigned(cells.get(i), targets.get(i), expressions)
                          : expressions.mask(cells.get(i)))
              .toList());
    }
    List<String> columns =
        IntStream.rangeClosed(1, rows.getFirst().size()).mapToObj(i -> "column" + i).toList();
    List<List<Term>> constants =
        rows.stream().flatMap(row -> ConstantMask.read(row).stream()).toList();
    if (constants.size() == rows.size()) {
      Origin origin = new Origin.Rows(masks.syntax().token(written), constants);
      return selectAll(leaf(origin, columns, List.of(invent()), written));
    }
    Function<List<SqlNode>, SqlNode> asSelect =
        row ->
            select(
                IntStream.range(0, row.size())
                    .mapToObj(i -> Masks.alias(row.get(i), columns.get(i)))
                    .toList(),
                null,
                written);
    return balanced(SqlStdOperatorTable.UNION_ALL, rows.stream().map(asSelect).toList());
  }

  /** A query or the name of a WITH query, as a source. */
  SqlNode named(SqlNode source, List<String> aliases) {
    return Masks.alias(source, aliases.isEmpty() ? invent() : aliases.getFirst());
  }

  /**
   * A query with new names for its first columns. Calcite wants a name for every column, so they go
   * on a star, which {@link SelectNames} expands.
   */
  SqlNode renamed(SqlNode source, List<String> columns) {
    SqlParserPos at = source.getParserPosition();
    List<SqlNode> operands = new ArrayList<>(List.of(SqlIdentifier.star(at)));
    columns.forEach(name -> operands.add(new SqlIdentifier(name, at)));
    return select(
        List.of(SqlStdOperatorTable.AS.createCall(at, operands)), named(source, List.of()), source);
  }

  static SqlSelect selectAll(SqlNode from) {
    return select(List.of(SqlIdentifier.star(from.getParserPosition())), from, from);
  }

  static SqlSelect select(List<SqlNode> items, @Nullable SqlNode from, SqlNode at) {
    return new SqlSelect(
        at.getParserPosition(),
        null,
        Masks.list(items),
        from,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /** A chain of one associative operator as a shallow tree, since Calcite recurses into it. */
  static SqlNode balanced(SqlOperator operator, List<SqlNode> inputs) {
    if (inputs.size() == 1) {
      return inputs.getFirst();
    }
    int half = inputs.size() / 2;
    return operator.createCall(
        inputs.getFirst().getParserPosition(),
        balanced(operator, inputs.subList(0, half)),
        balanced(operator, inputs.subList(half, inputs.size())));
  }

  private SqlNode assigned(SqlNode written, Field target, ExpressionMask expressions) {
    if (written instanceof SqlIdentifier
        && masks.syntax().token(written).toString().equalsIgnoreCase("default")) {
      return masks.constants().of(Term.defaultOf(target), written);
    }
    SqlNode cell = expressions.mask(written);
    return masks.call(
        "assign " + target.type(),
        terms -> Term.of(Casts.assign(terms.getFirst(), target)),
        cell,
        List.of(cell));
  }

  private SqlNode leaf(Origin origin, List<String> columns, List<String> aliases, SqlNode at) {
    if (aliases.size() - 1 > columns.size()) {
      throw masks.syntax().token(at).error(SqlState.INVALID_COLUMN_REFERENCE, TOO_MANY_ALIASES);
    }
    OutputNames unique = new OutputNames();
    List<String> names =
        Stream.concat(aliases.stream().skip(1), columns.stream().skip(aliases.size() - 1L))
            .map(unique::unique)
            .toList();
    String name = invent();
    schema.add(name, Leaf.table(names, origin));
    return named(new SqlIdentifier(name, at.getParserPosition()), aliases);
  }

  /** A name that no user can write. */
  String invent() {
    return "\0" + invented++;
  }
}
