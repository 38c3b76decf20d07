package io.stowage.sql.statement;

import io.stowage.model.error.SqlState;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.FileFunctionArguments;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads the URL and the options of a COPY FROM. Most options are those of the function that reads
 * the format.
 */
record CopyFromFilesParser(TokenCursor tokens) {
  private static final String FORMAT = "format";
  private static final String LEDGER = "ledger";

  /** The table decides these. */
  private static final Set<String> OF_THE_TABLE =
      Set.of(
          "columns",
          "types",
          "unrounded",
          "exclude",
          "return_bad_lines",
          ExternalTableName.AS_COPY);

  SqlStatement parse(String text, String table, List<SqlToken> columns) {
    SqlToken url = tokens.take();
    FileFunctionArguments.requireUrl(List.of(url));
    Map<String, SqlToken> names = new HashMap<>();
    Map<String, String> options = new TreeMap<>();
    tokens.accept("with");
    if (tokens.peek().is("(")) {
      tokens.list(() -> option(table, names, options));
    }
    while (!tokens.atEnd()) {
      option(table, names, options);
    }
    Optional<String> ledger = Optional.ofNullable(options.remove(LEDGER));
    if (ledger.equals(Optional.of(table))) {
      throw url.error(SqlState.INVALID_PARAMETER_VALUE, "a table cannot be its own ledger");
    }
    String function = readerOf(url, Optional.ofNullable(options.remove(FORMAT)));
    for (String option : options.keySet()) {
      var _ =
          Objects.requireNonNull(names.get(option))
              .locateErrors(
                  () -> {
                    ExternalTableName.requireOption(function, option);
                    return option;
                  });
    }
    return new SqlStatement.CopyFromFiles(
        text,
        table,
        columns,
        new ExternalTableName(function, List.of(url.value()), options),
        ledger,
        Optional.empty());
  }

  private String option(String table, Map<String, SqlToken> names, Map<String, String> options) {
    SqlToken name = tokens.name();
    String option = name.is("csv") ? FORMAT : name.value();
    if (names.put(option, name) != null || OF_THE_TABLE.contains(option)) {
      throw name.error(
          SqlState.SYNTAX_ERROR, "COPY has no option %s, or has it twice".formatted(name));
    }
    options.put(
        option, name.is("csv") ? name.value() : name.is(LEDGER) ? ledgerOf(table) : valueOf(name));
    return option;
  }

  /** By the search path, each user would get a ledger of her own, and load every file again. */
  private String ledgerOf(String table) {
    return TargetNameParser.created(
        tokens,
        false,
        ObjectNames.isTemporary(table)
            ? NameResolution::foundOrCreated
            : (_, name) -> ObjectNames.of(ObjectNames.schemaOf(table), name));
  }

  private String valueOf(SqlToken option) {
    tokens.accept("as");
    SqlToken next = tokens.peek();
    boolean isBare =
        tokens.atEnd()
            || next.isOneOf(
                Set.of(
                    ",", ")", "csv", "delimiter", "null", "quote", "escape", "encoding", LEDGER));
    return isBare && !option.is(FORMAT) ? "true" : tokens.take().value();
  }

  /** Without FORMAT, the URL's ending decides, as it does in a COPY TO. */
  private static String readerOf(SqlToken url, Optional<String> format) {
    String byEnding =
        url.value().matches("(?is).*\\.[ct]sv(\\.gz|\\.zst)?")
            ? "csv"
            : url.value().matches("(?is).*\\.(nd)?jsonl?(\\.gz|\\.zst)?") ? "json" : "parquet";
    return switch (format.orElse(byEnding).toLowerCase(Locale.ROOT)) {
      case "parquet" -> ExternalTableName.READ_PARQUET;
      case "csv" -> ExternalTableName.READ_CSV;
      case "json" -> ExternalTableName.READ_JSON;
      default ->
          throw url.unsupported("COPY from a URL in a format other than parquet, csv and json");
    };
  }
}
