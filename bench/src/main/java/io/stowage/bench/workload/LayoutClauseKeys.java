package io.stowage.bench.workload;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The keys in a table's layout clauses, as lists of column names, for systems with other SQL. */
public record LayoutClauseKeys(
    Optional<String> hashKeys, Optional<String> rangeKeys, Optional<String> sortKeys) {
  public static LayoutClauseKeys of(String layout) {
    return new LayoutClauseKeys(
        keysAfter("HASH", layout), keysAfter("RANGE", layout), keysAfter("SORTED BY", layout));
  }

  private static Optional<String> keysAfter(String words, String layout) {
    Matcher keys = Pattern.compile(words + " \\((.*?)\\)").matcher(layout);
    return keys.find() ? Optional.of(keys.group(1)) : Optional.empty();
  }
}
