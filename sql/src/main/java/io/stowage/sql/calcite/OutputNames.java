package io.stowage.sql.calcite;

import io.stowage.model.type.DataType;
import io.stowage.sql.syntax.QuerySyntax;
import io.stowage.sql.text.Token;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/** The names of a select list's columns, which PostgreSQL lets repeat and Calcite does not. */
final class OutputNames {
  /** Sets a repeated name apart from the first. No user can write this character. */
  private static final String REPEAT = "\0";

  private static final String NAMELESS = "?column?";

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
    return switch (item) {
      case SqlIdentifier column when !column.isStar() -> syntax.names(column).getLast();
      case SqlDynamicParam _ -> typeName(item, syntax);
      case SqlSelect subquery -> of(subquery.getSelectList().getFirst(), syntax);
      case SqlCall call ->
          switch (call.getKind()) {
            case AS -> syntax.name(call.operand(1));
            case OVER, FILTER, ORDER_BY -> of(call.operand(0), syntax);
            case CASE, EXISTS -> call.getKind().lowerName;
            case OTHER_FUNCTION -> ofFunction(call, syntax);
            default -> NAMELESS;
          };
      default -> NAMELESS;
    };
  }

  private static String ofFunction(SqlCall call, QuerySyntax syntax) {
    Token function = syntax.operatorToken(call);
    if (function.value().equals("cast")) {
      String inner = of(call.operand(0), syntax);
      return inner.equals(NAMELESS) || inner.equals("case")
          ? typeName(call.operand(1), syntax)
          : inner;
    }
    return function.toString().matches("[|&#<>~*!^]+") ? NAMELESS : function.value();
  }

  private static String typeName(SqlNode placeholder, QuerySyntax syntax) {
    return syntax.piece(placeholder).type().map(name -> internalName(name.type())).orElse(NAMELESS);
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
