package io.stowage.sql.statement;

import io.stowage.model.error.SqlState;
import io.stowage.model.external.ExternalUrls;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.CopyOptions.Format;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Reads COPY's options, in parentheses or in the syntax from before PostgreSQL 9. */
final class CopyOptionsParser {
  private static final Set<String> TRUTHS = Set.of("true", "on", "1");
  private static final Set<String> FALSEHOODS = Set.of("false", "off", "0");

  private static final String PARTITION_BY = "partition_by";

  private final TokenCursor tokens;
  private final Map<String, SqlToken> values = new HashMap<>();
  private final Map<String, List<String>> columnLists = new HashMap<>();
  private Format format = Format.TEXT;
  private boolean header;
  private boolean forceQuoteAll;
  private boolean toLocation;
  // On, OVERWRITE lets a COPY be repeated into one place; there is no gain to measure. It is off
  // because it deletes the earlier output. Turn it on when nobody needs that any more. See
  // journal/external-output.md and journal/bugs/external-concurrent-overwrites.md.
  private Optional<Boolean> overwrite = Optional.empty();
  private String compression = "";

  private CopyOptionsParser(TokenCursor tokens) {
    this.tokens = tokens;
  }

  static CopyOptions parse(TokenCursor tokens) {
    return new CopyOptionsParser(tokens).readAll();
  }

  /** Reads a URL and the options after it. Without FORMAT, the URL's ending decides. */
  static SqlStatement parseToLocation(TokenCursor tokens, String text, LazilyParsedQuery query) {
    SqlToken written = tokens.take();
    String url = written.locateErrors(() -> ExternalUrls.literal(written.value()));
    CopyOptionsParser parser = new CopyOptionsParser(tokens);
    parser.toLocation = true;
    parser.format = url.matches("(?s).*\\.csv(\\.gz|\\.zst)?") ? Format.CSV : Format.PARQUET;
    parser.compression = url.endsWith(".gz") ? ".gz" : url.endsWith(".zst") ? ".zst" : "";
    CopyOptions options = parser.readAll();
    boolean csv = options.format() == Format.CSV;
    if (!csv && options.format() != Format.PARQUET) {
      throw written.unsupported("COPY to a URL in a format other than parquet and csv");
    }
    if (options.forceQuoteAll() || !options.forceQuote().isEmpty()) {
      throw written.unsupported("FORCE_QUOTE in a COPY to a URL");
    }
    if (!csv && !parser.compression.isEmpty()) {
      throw written.unsupported(
          "a choice of compression for Parquet", "its pages are always in LZ4");
    }
    String suffix = csv ? ".csv" + parser.compression : ".parquet";
    // As in PostgreSQL, a single file is replaced unless that is forbidden.
    boolean overwrite = parser.overwrite.orElse(url.endsWith(suffix));
    List<String> partitionBy = parser.columnLists.getOrDefault(PARTITION_BY, List.of());
    if (!partitionBy.isEmpty() && url.endsWith(suffix)) {
      throw written.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "PARTITION_BY needs a folder, and this URL names one file");
    }
    return new SqlStatement.CopyToLocation(
        text, query, url, options, suffix, overwrite, partitionBy);
  }

  private CopyOptions readAll() {
    tokens.accept("with");
    if (tokens.peek().is("(")) {
      tokens.list(() -> option(true));
    } else {
      while (!tokens.atEnd()) {
        option(false);
      }
    }
    return options();
  }

  private SqlToken option(boolean inParentheses) {
    SqlToken name = tokens.name();
    switch (name.value()) {
      case "format" -> format = format(tokens.take());
      case "csv", "binary" -> format = format(name);
      case "header" -> header = !inParentheses || truth();
      case "freeze" -> truth();
      case "encoding" -> requireUtf8(tokens.take());
      case "delimiter", "null", "quote", "escape" -> {
        tokens.accept("as");
        values.put(name.value(), tokens.take(SqlToken.Kind.STRING, "a string"));
      }
      case "force_quote", "force_not_null", "force_null" -> columns(name.value());
      case "force" ->
          columns(
              tokens.accept("not", "null") ? "force_not_null" : "force_" + tokens.name().value());
      case String other when toLocation && other.equals("overwrite") ->
          overwrite = Optional.of(!inParentheses || truth());
      case String other when toLocation && other.equals(PARTITION_BY) ->
          columnLists.put(
              other,
              tokens.peek().is("(")
                  ? tokens.list(() -> tokens.name().value())
                  : List.of(tokens.name().value()));
      case String other when toLocation && other.equals("compression") ->
          compression = suffixOf(tokens.take());
      default -> throw name.error(SqlState.SYNTAX_ERROR, "COPY has no option " + name);
    }
    return name;
  }

  private boolean truth() {
    if (tokens.atEnd() || tokens.peek().is(",") || tokens.peek().is(")")) {
      return true;
    }
    SqlToken token = tokens.take();
    String value = token.value().toLowerCase(Locale.ROOT);
    if (value.equals("match")) {
      throw token.unsupported("HEADER MATCH", "check the header first, and use HEADER");
    }
    if (!TRUTHS.contains(value) && !FALSEHOODS.contains(value)) {
      throw token.syntaxError("TRUE or FALSE");
    }
    return TRUTHS.contains(value);
  }

  private void columns(String option) {
    if (option.equals("force_quote") && tokens.accept("*")) {
      forceQuoteAll = true;
      return;
    }
    boolean enclosed = tokens.accept("(");
    do {
      columnLists.computeIfAbsent(option, _ -> new ArrayList<>()).add(tokens.name().value());
    } while (tokens.accept(","));
    if (enclosed) {
      tokens.expect(")");
    }
  }

  private CopyOptions options() {
    if (format == Format.BINARY
        && (header || forceQuoteAll || !values.isEmpty() || !columnLists.isEmpty())) {
      throw tokens
          .peek()
          .error(SqlState.SYNTAX_ERROR, "a binary COPY takes none of the options for text");
    }
    boolean csv = format == Format.CSV;
    char delimiter = character("delimiter", csv ? ',' : '\t');
    char quote = character("quote", '"');
    if (csv && delimiter == quote) {
      throw tokens
          .peek()
          .error(SqlState.INVALID_PARAMETER_VALUE, "COPY's delimiter and quote must differ");
    }
    if (format == Format.TEXT && String.valueOf(delimiter).matches("[a-z0-9.\\\\]")) {
      // After a backslash it would be read as something else.
      throw tokens
          .peek()
          .error(
              SqlState.INVALID_PARAMETER_VALUE,
              "COPY's delimiter cannot be \"%s\" in the text format".formatted(delimiter));
    }
    SqlToken nullText = values.get("null");
    return new CopyOptions(
        format,
        delimiter,
        nullText != null ? nullText.value() : csv ? "" : "\\N",
        header,
        quote,
        character("escape", quote),
        forceQuoteAll,
        List.copyOf(columnLists.getOrDefault("force_quote", List.of())),
        List.copyOf(columnLists.getOrDefault("force_not_null", List.of())),
        List.copyOf(columnLists.getOrDefault("force_null", List.of())));
  }

  private char character(String option, char fallback) {
    SqlToken token = values.get(option);
    if (token == null) {
      return fallback;
    }
    if (!token.value().matches("[\\p{ASCII}&&[^\\r\\n]]")) {
      throw token.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY's %s must be one ASCII character, and not a line break".formatted(option));
    }
    return token.value().charAt(0);
  }

  private static String suffixOf(SqlToken compression) {
    return switch (compression.value().toLowerCase(Locale.ROOT)) {
      case "gzip" -> ".gz";
      case "zstd" -> ".zst";
      case "none" -> "";
      default -> throw compression.unsupported("a compression other than gzip, zstd and none");
    };
  }

  private Format format(SqlToken name) {
    return switch (name.value().toLowerCase(Locale.ROOT)) {
      case "csv" -> Format.CSV;
      case "text" -> Format.TEXT;
      case "binary" -> Format.BINARY;
      case "blocks" -> Format.BLOCKS;
      case String other when toLocation && other.equals("parquet") -> Format.PARQUET;
      default -> throw name.unsupported("a COPY format other than csv, text and binary");
    };
  }

  private static void requireUtf8(SqlToken encoding) {
    if (!encoding.value().matches("(?i)utf-?8")) {
      throw encoding.unsupported("an encoding other than UTF8");
    }
  }
}
