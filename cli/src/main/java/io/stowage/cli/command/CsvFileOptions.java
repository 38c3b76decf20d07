package io.stowage.cli.command;

import io.stowage.model.external.CsvReadOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code read_csv}, as those of {@code stowage import}. */
final class CsvFileOptions {
  private static final Pattern IN_SQL =
      Pattern.compile(
          "\\b(types|%s) => (?:(true)|(false)|('(?:[^']|'')*+'|\\d+))"
              .formatted(String.join("|", CsvReadOptions.NAMES)));

  @Option(
      names = "--header",
      negatable = true,
      description = "Whether CSV starts with the columns' names. Default: as its values suggest.")
  @Nullable Boolean header;

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      description = "Between CSV fields. Default: a comma, semicolon, tab or bar, as found.")
  @Nullable String delimiter;

  @Option(names = "--quote", paramLabel = "CHAR", description = "Around CSV fields; '' for none.")
  @Nullable String quote;

  @Option(names = "--escape", paramLabel = "CHAR", description = "Before a quote within quotes.")
  @Nullable String escape;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "Stands for NULL in CSV. Default: nothing.")
  @Nullable String nullText;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of CSV, such as windows-1252 or UTF-16. Default: UTF-8.")
  @Nullable String encoding;

  @Option(names = "--decimal", paramLabel = "MARK", description = "The decimal mark: '.' or ','.")
  @Nullable String decimal;

  @Option(names = "--date-order", paramLabel = "ORDER", description = "dmy, mdy or ymd.")
  @Nullable String dateOrder;

  @Option(
      names = "--trim",
      negatable = true,
      description = "Whether to drop the spaces around values.")
  @Nullable Boolean trim;

  @Option(
      names = "--empty-rows",
      negatable = true,
      description = "Whether a line of only delimiters is a row of NULLs.")
  @Nullable Boolean emptyRows;

  @Option(names = "--skip", paramLabel = "N", description = "Lines to leave out at the start.")
  @Nullable Integer skip;

  @Option(
      names = "--skip-after-header",
      paramLabel = "N",
      description = "Rows to leave out below the header.")
  @Nullable Integer skipAfterHeader;

  @Option(names = "--skip-footer", paramLabel = "N", description = "Lines to leave out at the end.")
  @Nullable Integer skipFooter;

  @Option(
      names = "--max-bad-lines",
      paramLabel = "N",
      description = "Sets so many lines that cannot be read aside in a table. Default: 0.")
  @Nullable Integer maxBadLines;

  Map<String, String> given() {
    Map<String, String> given = new HashMap<>();
    put(given, "header", header);
    put(given, "delimiter", delimiter);
    put(given, "quote", quote);
    put(given, "escape", escape);
    put(given, "null", nullText);
    put(given, "encoding", encoding);
    put(given, "decimal", decimal);
    put(given, "date_order", dateOrder);
    put(given, "trim", trim);
    put(given, "empty_rows", emptyRows);
    put(given, "skip", skip);
    put(given, "skip_after_header", skipAfterHeader);
    put(given, "skip_footer", skipFooter);
    put(given, "max_bad_lines", maxBadLines);
    return given;
  }

  private static void put(Map<String, String> given, String name, @Nullable Object value) {
    if (value != null) {
      given.put(name, value.toString());
    }
  }

  /** Rewrites advice such as {@code skip_footer => 1} to {@code --skip-footer 1}. */
  static String asFlags(@Nullable String message) {
    return IN_SQL
        .matcher(String.valueOf(message))
        .replaceAll(
            option ->
                Matcher.quoteReplacement(
                    (option.group(3) == null ? "--" : "--no-")
                        + option.group(1).replace('_', '-')
                        + (option.group(4) == null ? "" : " " + option.group(4))));
  }
}
