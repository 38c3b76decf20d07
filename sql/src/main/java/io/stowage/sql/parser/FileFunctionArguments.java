package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalTableName;
import io.stowage.sql.lexer.PasswordHashing;
import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Lets a function that reads files have only URLs and its own options. Other systems take keys
 * there, as in {@code read_csv('s3://b/day', 'id', 'key')}, and a key looks like any other string.
 * The binder would refuse such a call too, but only a text that does not parse is cut short before
 * the catalog keeps it.
 */
public final class FileFunctionArguments {
  private static final Pattern START_OF_URL = Pattern.compile("/|(?:file|s3a?)(?::|$)");

  private FileFunctionArguments() {}

  static void checkOption(SqlToken function, SqlToken name) {
    if (readsFiles(function)) {
      try {
        ExternalTableName.requireOption(function.value(), name.value());
      } catch (StowageException e) {
        throw name.error(e.state(), String.valueOf(e.getMessage()));
      }
    }
  }

  /** Checks an argument without a name, which follows {@code position} others of its kind. */
  static void checkUnnamed(SqlToken function, int position, List<SqlToken> argument) {
    SqlToken first = argument.getFirst();
    if (!readsFiles(function)) {
      if (first.kind() == SqlToken.Kind.STRING && first.value().contains("://")) {
        throw function.error(
            SqlState.UNDEFINED_FUNCTION,
            "only read_parquet, read_csv and read_json read a URL; credentials belong in CREATE LOCATION");
      }
    } else if (ExternalTableName.takesNames(function.value())) {
      if (position >= 2 || first.value().matches("(?s).*(://|password\\s*=).*")) {
        throw first.error(
            SqlState.UNDEFINED_FUNCTION,
            function.value()
                + " takes only the names of a location and a table; credentials belong in CREATE LOCATION");
      }
    } else {
      requireUrl(argument);
    }
  }

  /** Throws, without repeating it, unless an argument may be a URL. */
  public static void requireUrl(List<SqlToken> argument) {
    if (!mayBeUrl(argument)) {
      throw argument
          .getFirst()
          .error(
              SqlState.INVALID_PARAMETER_VALUE,
              "a URL must be of the form s3://bucket/path, file:///path or /path; credentials belong in CREATE LOCATION");
    }
  }

  /** An expression may put a URL together from its strings, or get its start from elsewhere. */
  private static boolean mayBeUrl(List<SqlToken> argument) {
    List<String> strings =
        argument.stream()
            .filter(token -> token.kind() == SqlToken.Kind.STRING)
            .map(SqlToken::value)
            .toList();
    return !PasswordHashing.isUrlWithPassword(String.join("", strings))
        && (strings.isEmpty()
            || argument.stream().anyMatch(token -> token.kind() == SqlToken.Kind.PARAMETER)
            || strings.stream().anyMatch(text -> START_OF_URL.matcher(text).lookingAt()));
  }

  private static boolean readsFiles(SqlToken function) {
    return ExternalTableName.FUNCTIONS.contains(function.value());
  }
}
