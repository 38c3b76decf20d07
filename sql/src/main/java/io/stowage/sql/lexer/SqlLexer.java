package io.stowage.sql.lexer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.sql.lexer.SqlToken.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts text into tokens by PostgreSQL's rules. */
final class SqlLexer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|?";
  private static final Pattern NUMBER = Pattern.compile("(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d{1,5})");
  private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$([\\p{L}_][\\p{L}\\d_]*)?\\$");
  private static final Pattern CONTINUATION = Pattern.compile("[ \\t\\r]*\\n\\s*'");
  private static final Pattern NUMERIC_ESCAPE =
      Pattern.compile("([0-7]{1,3})|x(\\p{XDigit}{1,2})|u(\\p{XDigit}{4})|U00(\\p{XDigit}{6})");

  /**
   * A token takes about half a kilobyte once it is parsed and bound, so this is a quarter of the
   * heap.
   */
  static final long MOST_TOKENS = Math.max(200_000, Runtime.getRuntime().maxMemory() / 2048);

  private final String source;
  private int start;
  private int next;

  private SqlLexer(String source) {
    this.source = source;
  }

  /** All tokens of a text, the last being its END. */
  static List<SqlToken> lex(String source) {
    SqlLexer lexer = new SqlLexer(source);
    List<SqlToken> tokens = new ArrayList<>();
    do {
      lexer.skipSpace();
      tokens.add(lexer.read());
      if (tokens.size() > MOST_TOKENS) {
        throw new StowageException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the text has more than %d words and symbols; split it, or load its values with COPY"
                .formatted(MOST_TOKENS));
      }
    } while (tokens.getLast().kind() != Kind.END);
    return tokens;
  }

  static long count(String source) {
    SqlLexer lexer = new SqlLexer(source);
    long count = 0;
    try {
      for (lexer.skipSpace(); count < MOST_TOKENS && lexer.read().kind() != Kind.END; count++) {
        lexer.skipSpace();
      }
    } catch (StowageException _) {
      // Parsing will report it.
    }
    return count;
  }

  private SqlToken read() {
    start = next;
    if (next == source.length()) {
      return token(Kind.END, "");
    }
    char c = peek(0);
    if (c == '\'' || ((c == 'e' || c == 'E') && peek(1) == '\'')) {
      return string(c != '\'');
    }
    if (c == '"') {
      return quotedName();
    }
    if (c == '$') {
      return take(PARAMETER).map(m -> token(Kind.PARAMETER, m.group(1))).orElseGet(this::dollars);
    }
    if (startsWord(c)) {
      return word();
    }
    if (isDigit(c) || (c == '.' && isDigit(peek(1)))) {
      return number();
    }
    if (OPERATOR_CHARACTERS.indexOf(c) >= 0) {
      return operator();
    }
    next += source.startsWith("::", next) ? 2 : 1;
    return token(Kind.SYMBOL, source.substring(start, next));
  }

  private void skipSpace() {
    while (true) {
      start = next;
      if (" \t\n\r\f".indexOf(peek(0)) >= 0) {
        next++;
      } else if (source.startsWith("--", next)) {
        while (next < source.length() && peek(0) != '\n' && peek(0) != '\r') {
          next++;
        }
      } else if (source.startsWith("/*", next)) {
        skipNestedComments();
      } else {
        return;
      }
    }
  }

  private void skipNestedComments() {
    int depth = 0;
    do {
      requireMore("comment");
      int change = source.startsWith("/*", next) ? 1 : source.startsWith("*/", next) ? -1 : 0;
      depth += change;
      next += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private SqlToken word() {
    StringBuilder folded = new StringBuilder();
    for (char c = peek(0); startsWord(c) || isDigit(c) || c == '$'; c = peek(0)) {
      folded.append(c < 0x80 ? Character.toLowerCase(c) : c);
      next++;
    }
    return token(Kind.WORD, folded.toString());
  }

  private SqlToken number() {
    String digits = take(NUMBER).orElseThrow().group();
    if (startsWord(peek(0))) {
      throw error("trailing junk after numeric literal");
    }
    return token(Kind.NUMBER, digits);
  }

  private SqlToken operator() {
    do {
      next++;
    } while (OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0
        && !source.startsWith("--", next)
        && !source.startsWith("/*", next));
    // So that a<-1 compares with a negative number.
    if (source.substring(start, next).chars().allMatch(c -> "+-*/<>=".indexOf(c) >= 0)) {
      while (next - start > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
        next--;
      }
    }
    String operator = source.substring(start, next);
    return token(Kind.SYMBOL, operator.equals("!=") ? "<>" : operator);
  }

  private SqlToken quotedName() {
    StringBuilder name = new StringBuilder();
    for (next++; peek(0) != '"' || peek(1) == '"'; next += peek(0) == '"' ? 2 : 1) {
      requireMore("quoted name");
      name.append(peek(0));
    }
    next++;
    if (name.isEmpty()) {
      throw error("a quoted name must not be empty");
    }
    return token(Kind.QUOTED_NAME, name.toString());
  }

  private SqlToken string(boolean escapes) {
    StringBuilder text = new StringBuilder();
    next += escapes ? 2 : 1;
    while (true) {
      requireMore("quoted string");
      char c = source.charAt(next++);
      if (c == '\\' && escapes) {
        text.appendCodePoint(escape());
      } else if (c != '\'') {
        text.append(c);
      } else if (peek(0) == '\'') {
        text.append(source.charAt(next++));
      } else if (take(CONTINUATION).isEmpty()) {
        if (escapes
            && text.codePoints().anyMatch(code -> Character.getType(code) == Character.SURROGATE)) {
          throw error("invalid Unicode surrogate pair");
        }
        return token(Kind.STRING, text.toString());
      }
    }
  }

  private int escape() {
    requireMore("quoted string");
    Matcher number = take(NUMERIC_ESCAPE).orElse(null);
    if (number == null) {
      char c = source.charAt(next++);
      int known = "bfnrt".indexOf(c);
      return known < 0 ? c : "\b\f\n\r\t".charAt(known);
    }
    boolean octal = number.group(1) != null;
    int code = Integer.parseInt(number.group().substring(octal ? 0 : 1), octal ? 8 : 16);
    int highest = octal || number.group(2) != null ? 0x7f : Character.MAX_CODE_POINT;
    if (code == 0 || code > highest) {
      throw token(Kind.STRING, "")
          .error(
              SqlState.INVALID_ESCAPE_SEQUENCE,
              "\\%s is not a character; beyond ASCII, give a code point".formatted(number.group()));
    }
    return code;
  }

  private SqlToken dollars() {
    String quote = take(DOLLAR_QUOTE).orElseThrow(() -> error("stray \"$\"")).group();
    int close = source.indexOf(quote, next);
    if (close < 0) {
      throw new SqlTextException.Unterminated("dollar-quoted string", source, start);
    }
    String text = source.substring(next, close);
    next = close + quote.length();
    return token(Kind.STRING, text);
  }

  private Optional<Matcher> take(Pattern pattern) {
    Matcher matcher = pattern.matcher(source).region(next, source.length());
    if (!matcher.lookingAt()) {
      return Optional.empty();
    }
    next = matcher.end();
    return Optional.of(matcher);
  }

  private char peek(int ahead) {
    return next + ahead < source.length() ? source.charAt(next + ahead) : '\0';
  }

  private void requireMore(String construct) {
    if (next >= source.length()) {
      throw new SqlTextException.Unterminated(construct, source, start);
    }
  }

  private SqlToken token(Kind kind, String value) {
    return new SqlToken(kind, value, source, start, next, NameResolution.PUBLIC);
  }

  private SqlTextException error(String message) {
    return new SqlTextException(SqlState.SYNTAX_ERROR, message, source, start);
  }

  private static boolean startsWord(char c) {
    return c == '_' || c >= 0x80 || Character.isLetter(c);
  }

  private static boolean isDigit(char c) {
    return '0' <= c && c <= '9';
  }
}
