package io.stowage.sql.parser;

import com.google.common.base.Ascii;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.View;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The calls of {@code read_parquet} and its like in a view's text. They are stored in canonical
 * form, so their rights can be checked before the view is bound, and with their columns, so that
 * files which come later cannot change what a {@code *} means.
 */
public final class ViewFileCalls {
  /** A call, and where it stands in its text. */
  private record Call(ExternalTableName name, int start, int end) {}

  private ViewFileCalls() {}

  /** Each is the name of the table that the view scans for it. */
  public static List<ExternalTableName> in(View view) {
    return view.isFunction()
        ? List.of()
        : in(view.query()).stream().map(call -> call.name().inView(view.name())).toList();
  }

  /** The text to store for a query, given the columns that each of its calls has now. */
  public static String pinned(String query, Function<ExternalTableName, List<Field>> columns) {
    StringBuilder text = new StringBuilder(query);
    for (Call call : in(query).reversed()) {
      ExternalTableName name = call.name();
      if (ExternalTableName.takesNames(name.function())) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a view cannot call %s; make a table of its rows".formatted(name.function()));
      }
      String names =
          columns.apply(name).stream()
              .map(Field::name)
              .filter(column -> !name.filenameColumn().equals(Optional.of(column)))
              .map(SqlIdentifiers::quote)
              .collect(Collectors.joining(", "));
      text.replace(
          call.start(),
          call.end(),
          name.with("columns", name.option("columns").orElse(names)).toString());
    }
    return text.toString();
  }

  /**
   * The names of the tables that a query's own calls scan, leaving out those whose arguments are
   * computed.
   */
  public static Set<String> tablesOf(String query) {
    return in(query).stream().map(call -> call.name().toString()).collect(Collectors.toSet());
  }

  private static List<Call> in(String query) {
    List<Call> calls = new ArrayList<>();
    if (!Ascii.toLowerCase(query).contains("read_")) {
      return calls;
    }
    for (TokenCursor tokens = TokenCursor.of(query); !tokens.atEnd(); ) {
      SqlToken function = tokens.take();
      if (function.isName()
          && ExternalTableName.FUNCTIONS.contains(function.value())
          && tokens.accept("(")) {
        argumentsOf(function, tokens).ifPresent(calls::add);
      }
    }
    return calls;
  }

  private static Optional<Call> argumentsOf(SqlToken function, TokenCursor tokens) {
    List<String> urls = new ArrayList<>();
    Map<String, String> options = new HashMap<>();
    do {
      if (tokens.peek().kind() == SqlToken.Kind.STRING) {
        urls.add(tokens.take().value());
      } else if (tokens.peek().isName() && tokens.peek(1).is("=>") && isConstant(tokens.peek(2))) {
        String option = tokens.take().value();
        tokens.expect("=>");
        options.put(option, tokens.take().value());
      } else {
        return Optional.empty();
      }
    } while (tokens.accept(","));
    return urls.isEmpty() || !tokens.peek().is(")")
        ? Optional.empty()
        : Optional.of(
            new Call(
                new ExternalTableName(function.value(), urls, options),
                function.start(),
                tokens.take().end()));
  }

  private static boolean isConstant(SqlToken token) {
    return token.kind() == SqlToken.Kind.STRING
        || token.kind() == SqlToken.Kind.NUMBER
        || token.is("true")
        || token.is("false");
  }
}
