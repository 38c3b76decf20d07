package io.stowage.sql.calcite;

import io.stowage.model.type.DataType;
import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.text.Token;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlCase;

/** The names of a select list's columns, which PostgreSQL lets repeat and Calcite does not. */
final class OutputNames {
  /** Sets a repeated name apart from the first. No user can write this character. */
  private static final String REPEAT = "\0";

  private final Set<String> taken = new HashSet<>();

  /** The name itself the first time, and after that one that nothing refers to. */
  String unique(String name) {
    String unique =
        taken.contains(visible(name)) ? visible(name) + REPEAT + taken.size() : visible(name);
    taken.add(unique);
    return unique;
  }

  static String visible(String name) {
    return name.contains(REPEAT) ? name.substring(0, name.indexOf(REPEAT)) : name;
  }

  /** What PostgreSQL calls an item of a select list. */
  static String of(SqlNode item, QuerySyntax syntax) {
    return given(item, syntax).or(() -> ofKind(item, syntax)).orElse("?column?");
  }

  /** The name of a column or a function, which shows through casts. */
  private static Optional<String> given(SqlNode item, QuerySyntax syntax) {
    if (item instanceof SqlIdentifier column) {
      return Optional.of(syntax.names(column).getLast()).filter(name -> !name.isEmpty());
    }
    if (!(item instanceof SqlCall call)) {
      return Optional.empty();
    }
    Token function = syntax.operatorToken(call);
    return switch (call.getKind()) {
      case AS -> Optional.of(syntax.name(call.operand(1)));
      case SELECT -> Optional.of(of(((SqlSelect) call).getSelectList().getFirst(), syntax));
      case OVER, FILTER, ORDER_BY -> given(call.operand(0), syntax);
      case EXISTS -> Optional.of("exists");
      case CASE ->
          Optional.ofNullable(((SqlCase) call).getElseOperand())
              .flatMap(otherwise -> given(otherwise, syntax));
      case OTHER_FUNCTION ->
          isCast(call, syntax)
              ? given(call.operand(0), syntax)
              : Optional.of(
                      function.value().equals("trim") ? trimName(call, syntax) : function.value())
                  .filter(_ -> !function.toString().matches("[|&#<>~*!^@]+"));
      default -> Optional.empty();
    };
  }

  private static Optional<String> ofKind(SqlNode item, QuerySyntax syntax) {
    SqlNode typed = item instanceof SqlCall call && isCast(call, syntax) ? call.operand(1) : item;
    return typed instanceof SqlDynamicParam
        ? syntax.piece(typed).type().map(name -> internalName(name.type()))
        : Optional.of("case").filter(_ -> item.getKind() == SqlKind.CASE);
  }

  private static String trimName(SqlCall call, QuerySyntax syntax) {
    return switch (syntax.name(call.operand(0))) {
      case "leading" -> "ltrim";
      case "trailing" -> "rtrim";
      default -> "btrim";
    };
  }

  private static boolean isCast(SqlCall call, QuerySyntax syntax) {
    return call.getKind() == SqlKind.OTHER_FUNCTION
        && syntax.operatorToken(call).value().equals("cast");
  }

  private static String internalName(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> "bool";
      case SMALLINT, INTEGER, BIGINT -> "int" + type.width();
      case DOUBLE -> "float8";
      case DECIMAL -> "numeric";
      case TEXT, DATE, TIMESTAMP, BYTES -> type.kind().name().toLowerCase(Locale.ROOT);
    };
  }
}
