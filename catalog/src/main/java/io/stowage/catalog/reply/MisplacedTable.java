package io.stowage.catalog.reply;

import java.util.Optional;

/**
 * A table that is not where its co-location group wants it. Just one of the optional parts is
 * present.
 *
 * @param partner the table whose group it should join
 * @param slices the width that it should give its group
 * @param secondLayout its layout that has yet to follow it
 * @param needsLastingCalm whether the step gives up workers, which the next peak of load may need
 */
public record MisplacedTable(
    String table,
    Optional<String> partner,
    Optional<Integer> slices,
    Optional<String> secondLayout,
    boolean needsLastingCalm) {
  public static MisplacedTable joining(String table, String partner) {
    return new MisplacedTable(
        table, Optional.of(partner), Optional.empty(), Optional.empty(), false);
  }

  public static MisplacedTable resizing(String table, int slices) {
    return new MisplacedTable(
        table, Optional.empty(), Optional.of(slices), Optional.empty(), false);
  }

  public static MisplacedTable narrowing(String table, int slices) {
    return new MisplacedTable(table, Optional.empty(), Optional.of(slices), Optional.empty(), true);
  }

  public static MisplacedTable withLayoutBehind(String table, String layout) {
    return new MisplacedTable(
        table, Optional.empty(), Optional.empty(), Optional.of(layout), false);
  }
}
