package io.stowage.sql.syntax;

import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;
import java.util.Set;

/** Decides whether a word is a keyword where it stands, or a name. */
final class Keywords {
  private static final Set<String> RESERVED =
      Token.words(
          "all and any as asc asymmetric between case cross desc distinct else end except fetch from"
              + " full group having ilike in inner intersect into is join lateral like limit"
              + " natural not offset on only or order outer select similar some symmetric table"
              + " then union using when where window with for to");
  private static final Set<String> BEFORE_PARENTHESIS =
      Token.words("exists values rollup cube sets row");
  private static final Set<String> FRAME_ENDS = Token.words("preceding following");
  private static final Set<String> FRAME_STARTS =
      Token.words("between unbounded current interval - (");
  private static final Set<String> AFTER_BOUND = Token.words(") and exclude");
  private static final Set<String> BEFORE_OPERAND =
      Token.words("select by , + - * / where and or when on not");

  private Keywords() {}

  /** Judges the word that was just taken, which may stand directly in a window's definition. */
  static boolean isKeyword(Tokens tokens, boolean inWindow) {
    Token before = tokens.peek(-2);
    Token word = tokens.peek(-1);
    Token after = tokens.peek();
    if (before.is(".") || (before.is("as") && !after.is("("))) {
      return false;
    }
    if (word.isOneOf(RESERVED) || (word.isOneOf(BEFORE_PARENTHESIS) && after.is("("))) {
      return true;
    }
    return switch (word.value()) {
      case "left", "right" -> !after.is("(");
      case "by" -> before.is("group") || before.is("order") || before.is("partition");
      case "partition" -> after.is("by");
      case "grouping" -> after.is("sets");
      case "over" -> before.is(")") && (after.is("(") || after.isName());
      case "filter" -> before.is(")") && after.is("(");

      case "recursive" -> before.is("with") && !after.is("as");
      case "nulls" -> after.is("first") || after.is("last");
      case "first", "last" -> before.is("nulls");
      case "escape" -> isConstant(after);
      case "unknown", "null", "true", "false" -> followsIs(tokens);
      case "current" -> after.is("row");
      case "row" -> before.is("current");
      case "unbounded" -> after.isOneOf(FRAME_ENDS);
      case "preceding", "following" ->
          inWindow && !before.isOneOf(BEFORE_OPERAND) && after.isOneOf(AFTER_BOUND);
      case "rows", "range" -> inWindow && startsFrame(tokens);
      case "groups", "exclude" -> {
        if (inWindow
            && (word.is("groups")
                ? startsFrame(tokens)
                : before.isOneOf(FRAME_ENDS) || before.is("row"))) {
          throw word.unsupported(word + " in a window frame");
        }
        yield false;
      }
      default -> false;
    };
  }

  static boolean followsIs(Tokens tokens) {
    return tokens.peek(-2).is("is") || (tokens.peek(-2).is("not") && tokens.peek(-3).is("is"));
  }

  private static boolean startsFrame(Tokens tokens) {
    return !tokens.peek(-2).isOneOf(BEFORE_OPERAND)
        && (tokens.peek().isOneOf(FRAME_STARTS) || isConstant(tokens.peek()));
  }

  private static boolean isConstant(Token token) {
    return token.kind() == Token.Kind.NUMBER
        || token.kind() == Token.Kind.STRING
        || token.kind() == Token.Kind.PARAMETER;
  }
}
