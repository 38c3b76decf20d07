package io.stowage.sql.statement;

import io.stowage.model.table.Field;
import io.stowage.model.table.FieldRules;
import io.stowage.model.type.Value;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;
import io.stowage.sql.text.TypeName;
import java.util.Set;
import java.util.function.Supplier;

/** Reads one column of CREATE TABLE. A constraint is either enforced or refused, never ignored. */
final class FieldParser {
  private static final Set<String> ACROSS_ROWS = Token.words("primary unique foreign references");
  private static final Set<String> AFTER_CONSTANT = Token.words(", ) not null constraint check");

  private FieldParser() {}

  static Field parse(Tokens tokens, Supplier<Token> newName) {
    skipOrRefuseConstraint(tokens);
    String name = newName.get().value();
    TypeName type = TypeName.parse(tokens);
    boolean required = false;
    Value fallback = Value.NULL;
    while (true) {
      skipOrRefuseConstraint(tokens);
      if (tokens.accept("not", "null")) {
        required = true;
      } else if (tokens.accept("default")) {
        fallback = fallback(tokens).as(type.type());
      } else if (tokens.accept("collate")) {
        TypeName.skipCollation(tokens);
      } else if (!tokens.accept("null")) {
        return new Field(name, type.type(), new FieldRules(required, type.length(), fallback));
      }
    }
  }

  /** Passes over a constraint's name, and stops at a kind that cannot be enforced. */
  private static void skipOrRefuseConstraint(Tokens tokens) {
    if (tokens.accept("constraint")) {
      tokens.name();
    }
    Token kind = tokens.peek();
    if (kind.isOneOf(ACROSS_ROWS)) {
      throw kind.unsupported(
          "a key constraint",
          "a write does not read the rows that are there, so it could not be enforced");
    }
    if (kind.is("check")) {
      throw kind.unsupported(
          "CHECK", "the catalog keeps no expressions, so filter the query that writes the table");
    }
  }

  private static Constant fallback(Tokens tokens) {
    Token first = tokens.peek();
    boolean isCall =
        first.is("(") || tokens.peek(1).is("(") || first.value().startsWith("current_");
    if (first.kind() == Token.Kind.STRING || !isCall) {
      Constant constant = Constant.parse(tokens);
      if (tokens.peek().isOneOf(AFTER_CONSTANT) || tokens.peek().isOneOf(ACROSS_ROWS)) {
        return constant;
      }
    }
    throw first.unsupported("a DEFAULT that is not a literal");
  }
}
