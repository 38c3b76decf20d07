package io.stowage.sql.lexer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A token of SQL text, with its position.
 *
 * @param value its meaning: a name folded to lower case or without its quotes, or a string with its
 *     escapes resolved
 * @param source the whole text that the user sent
 * @param resolution what the token means if it is an unqualified name of a table
 */
public record SqlToken(
    Kind kind, String value, String source, int start, int end, NameResolution resolution) {
  /** What a token is. */
  public enum Kind {
    /** A keyword, or a name without quotes. */
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    /** {@code $n}, whose value is {@code n}. */
    PARAMETER,
    /** An operator or punctuation. */
    SYMBOL,
    END
  }

  /** Splits a text at its spaces, to make a set of keywords or symbols. */
  public static Set<String> words(String spaced) {
    return Set.of(spaced.split(" "));
  }

  /** Whether this is the given symbol, or the given keyword in lower case. */
  public boolean is(String text) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && value.equals(text);
  }

  public boolean isOneOf(Set<String> texts) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && texts.contains(value);
  }

  public boolean isName() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }

  /** A token that the user did not write, at this one's place. */
  public SqlToken synthetic(Kind kind, String value) {
    return new SqlToken(kind, value, source, start, end, resolution);
  }

  /** The same token, in a statement whose unqualified names mean something else. */
  public SqlToken under(NameResolution other) {
    return new SqlToken(kind, value, source, start, end, other);
  }

  public SqlTextException error(SqlState state, String message) {
    return new SqlTextException(state, message, source, start);
  }

  public SqlTextException unsupported(String feature) {
    return error(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  public SqlTextException unsupported(String feature, String advice) {
    return error(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported; " + advice);
  }

  public SqlTextException syntaxError() {
    return error(SqlState.SYNTAX_ERROR, "syntax error " + place());
  }

  public SqlTextException syntaxError(String expected) {
    return error(SqlState.SYNTAX_ERROR, "syntax error " + place() + ", expected " + expected);
  }

  /** Runs {@code work}. If that raises an error without a position, the error gets this token's. */
  public <T> T locateErrors(Supplier<T> work) {
    try {
      return work.get();
    } catch (SqlTextException e) {
      throw e;
    } catch (StowageException e) {
      throw error(e.state(), String.valueOf(e.getMessage()));
    }
  }

  private String place() {
    if (kind == Kind.END || start == source.length()) {
      return "at end of input";
    }
    // The quote that opens this token may be what marks the word before it as an option.
    String before = source.substring(0, start + 1);
    return (kind == Kind.STRING
                ? PasswordHashing.mayBeIn(before)
                : PasswordHashing.isAnnouncedIn(before))
            || PasswordHashing.isUrlWithPassword(toString())
        ? "at or near what may be a password"
        : "at or near \"" + this + "\"";
  }

  @Override
  public String toString() {
    return source.substring(start, end);
  }
}
