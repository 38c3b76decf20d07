package io.stowage.sql.statement;

import java.util.List;
import java.util.Set;

/** What stands in the parentheses of CREATE TABLE. */
public record TableElements(
    List<ColumnDefinition> columns, List<Like> likes, List<ColumnAction> constraints) {
  /**
   * LIKE another table.
   *
   * @param position how many of the columns stand before it
   * @param including the words after INCLUDING, in lower case and with ALL written out
   */
  public record Like(int position, String table, Set<String> including) {}
}
