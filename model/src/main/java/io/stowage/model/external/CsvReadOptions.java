package io.stowage.model.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.TextEncodings;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a user has said about some CSV files. Whatever is not given is found in each file.
 *
 * @param given the options of {@code read_csv}, by name
 */
public record CsvReadOptions(Map<String, String> given) implements ExternalFileFormat {
  public static final List<String> NAMES =
      List.of(
          "header",
          "delimiter",
          "quote",
          "escape",
          "null",
          "encoding",
          "decimal",
          "date_order",
          "trim",
          "empty_rows",
          "skip",
          "skip_after_header",
          "skip_footer",
          "max_bad_lines",
          "bad_lines");

  /**
   * Derived from {@code columns} and {@code types}. NUL, which no name has, stands between them.
   */
  private static final String DECLARED_NAMES = "declared_names";

  /** Present for a COPY. It says whether that has given HEADER. */
  private static final String COPY_GAVE_HEADER = "copy_gave_header";

  public CsvReadOptions {
    given = Map.copyOf(given);
  }

  /** Throws if an option has a value that it cannot have. */
  public CsvReadOptions checked() {
    var _ = List.of(header(), escape(), encoding(), decimal(), dateOrder(), trim(), emptyRows());
    var _ =
        List.of(skip(), skipAfterHeader(), skipFooter(), quote(), maxBadLines(), returnsBadLines());
    if (delimiter().isPresent() && delimiter().equals(quote())) {
      throw invalid("delimiter", "another character than the quote");
    }
    return this;
  }

  public CsvReadOptions keepingSpaces() {
    Map<String, String> all = new HashMap<>(given);
    all.put("trim", "false");
    return new CsvReadOptions(all);
  }

  /** Whatever is not given is as in PostgreSQL's COPY, and nothing is found in the files. */
  public CsvReadOptions forCopy() {
    Map<String, String> all =
        new HashMap<>(
            Map.of(
                "header",
                "false",
                "trim",
                "false",
                "empty_rows",
                "true",
                "skip",
                "0",
                "skip_after_header",
                "0",
                "skip_footer",
                "0"));
    quote().ifPresent(quote -> all.put("escape", quote.toString()));
    all.putAll(given);
    all.put(COPY_GAVE_HEADER, String.valueOf(header().isPresent()));
    return new CsvReadOptions(all);
  }

  public boolean isOfCopy() {
    return given.containsKey(COPY_GAVE_HEADER);
  }

  /** Whether there is no header only because a COPY has not said that there is one. */
  public boolean mayHaveForgottenHeader() {
    return !truth(COPY_GAVE_HEADER).orElse(true);
  }

  public CsvReadOptions withDeclaredNames(Set<String> names) {
    Map<String, String> all = new HashMap<>(given);
    if (!names.isEmpty()) {
      all.put(DECLARED_NAMES, String.join("\0", new TreeSet<>(names)));
    }
    return new CsvReadOptions(all);
  }

  /** The columns that the user has named, which tell the header from other lines. */
  public Set<String> declaredNames() {
    return text(DECLARED_NAMES).map(names -> Set.of(names.split("\0", -1))).orElse(Set.of());
  }

  public Optional<Boolean> header() {
    return truth("header");
  }

  /** Whether the user has said that there is no header, as for files that programs write. */
  public boolean deniesHeader() {
    return !header().orElse(true);
  }

  public Optional<Character> delimiter() {
    return character("delimiter");
  }

  /** Empty if no value is quoted. */
  public Optional<Character> quote() {
    return text("quote").equals(Optional.of(""))
        ? Optional.empty()
        : character("quote").or(() -> Optional.of('"'));
  }

  public Optional<Character> escape() {
    return character("escape");
  }

  public String nullText() {
    return text("null").orElse("");
  }

  public Charset encoding() {
    return text("encoding").map(TextEncodings::named).orElse(StandardCharsets.UTF_8);
  }

  public Optional<ValueConvention> decimal() {
    return choice(
        "decimal",
        Map.of(".", ValueConvention.DECIMAL_POINT, ",", ValueConvention.DECIMAL_COMMA),
        "'.' or ','");
  }

  public Optional<ValueConvention> dateOrder() {
    return choice(
        "date_order",
        Map.of(
            "dmy", ValueConvention.DAY_FIRST,
            "mdy", ValueConvention.MONTH_FIRST,
            "ymd", ValueConvention.YEAR_FIRST),
        "'dmy', 'mdy' or 'ymd'");
  }

  /** Whether the spaces around a value, outside any quotes, are dropped. */
  public Optional<Boolean> trim() {
    return truth("trim");
  }

  /** Whether a line of nothing but delimiters is a row. */
  public Optional<Boolean> emptyRows() {
    return truth("empty_rows");
  }

  public Optional<Integer> skip() {
    return lines("skip");
  }

  public Optional<Integer> skipAfterHeader() {
    return lines("skip_after_header");
  }

  public Optional<Integer> skipFooter() {
    return lines("skip_footer");
  }

  /** How many lines of each file may be left out because they cannot be read. */
  public int maxBadLines() {
    return lines("max_bad_lines").orElse(returnsBadLines() ? Integer.MAX_VALUE : 0);
  }

  /** Whether the lines that cannot be read are wanted in place of the others. */
  public boolean returnsBadLines() {
    return truth("bad_lines").orElse(false);
  }

  private Optional<String> text(String option) {
    return Optional.ofNullable(given.get(option));
  }

  private Optional<Boolean> truth(String option) {
    return text(option).map(it -> ValueTextFormat.parse(DataType.BOOLEAN, it).equals(Value.TRUE));
  }

  private Optional<Character> character(String option) {
    Optional<String> text = text(option).map(it -> it.replace("\\t", "\t"));
    if (text.isPresent() && !text.get().matches("[\\p{ASCII}&&[^\\r\\n]]")) {
      throw invalid(option, "one ASCII character that is not a line break");
    }
    return text.map(it -> it.charAt(0));
  }

  private Optional<Integer> lines(String option) {
    if (text(option).filter(it -> !it.matches("\\d{1,9}")).isPresent()) {
      throw invalid(option, "a number of lines");
    }
    return text(option).map(Integer::valueOf);
  }

  private Optional<ValueConvention> choice(
      String option, Map<String, ValueConvention> choices, String expected) {
    Optional<String> text = text(option).map(it -> it.toLowerCase(Locale.ROOT));
    if (text.isPresent() && !choices.containsKey(text.get())) {
      throw invalid(option, expected);
    }
    return text.map(choices::get);
  }

  public static StowageException invalid(String option, String expected) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE, "the option %s needs %s".formatted(option, expected));
  }
}
