package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.model.table.View;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * A view's query in this release's SQL. Up to cluster version 5, {@code localtime} was a name like
 * any other. Since then it reads the clock, unless it is quoted.
 */
public record StoredViewText(View view) {
  private static final String LOCALTIME = "localtime";

  public String text() {
    if (view.dialect() != View.Dialect.UP_TO_VERSION_5 || !mentionsLocaltime()) {
      return view.query();
    }
    StringBuilder text = new StringBuilder(view.query());
    for (SqlToken token : tokensOf(view.query()).reversed()) {
      if (token.is(LOCALTIME)) {
        text.replace(token.start(), token.end(), '"' + LOCALTIME + '"');
      }
    }
    return text.toString();
  }

  /** Throws if it is not known whether the view's author meant a column or the clock. */
  public List<SqlToken> tokens() {
    List<SqlToken> tokens = tokensOf(text());
    // Materialized views came with version 6.
    if (view.dialect() == View.Dialect.UNRECORDED
        && view.materialization().isEmpty()
        && (usesColumn() || definesColumn(tokens))) {
      for (int i = 1; i < tokens.size(); i++) {
        if (readsClock(tokens, i)) {
          throw tokens
              .get(i)
              .error(
                  SqlState.AMBIGUOUS_COLUMN,
                  "localtime meant a column up to cluster version 5 and means the clock since, and it is not recorded when the view was made; replace the view, and write \"localtime\" in quotes where it means the column");
        }
      }
    }
    return tokens;
  }

  private boolean mentionsLocaltime() {
    return view.query().toLowerCase(Locale.ROOT).contains(LOCALTIME);
  }

  private boolean usesColumn() {
    return view.inputs().stream()
        .flatMap(input -> input.columns().stream())
        .anyMatch(column -> column.used() && column.field().name().equals(LOCALTIME));
  }

  /** {@code localtime AS localtime} needs another column of that name to mean one. */
  private static boolean definesColumn(List<SqlToken> tokens) {
    return IntStream.range(2, tokens.size())
        .filter(i -> tokens.get(i).isName() && tokens.get(i).value().equals(LOCALTIME))
        .anyMatch(
            i ->
                !readsClock(tokens, i)
                    && !(tokens.get(i - 1).is("as") && tokens.get(i - 2).is(LOCALTIME)));
  }

  private static boolean readsClock(List<SqlToken> tokens, int position) {
    SqlToken before = tokens.get(position - 1);
    return tokens.get(position).is(LOCALTIME) && !before.is(".") && !before.is("as");
  }

  private static List<SqlToken> tokensOf(String text) {
    return TokenCursor.of(text).takeUntil(_ -> false);
  }
}
