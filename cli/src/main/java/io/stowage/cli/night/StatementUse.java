package io.stowage.cli.night;

import io.stowage.sql.statement.SqlStatement;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The objects that one statement of a night may use.
 *
 * @param position among all statements, in the order given
 * @param statement as it reads under the first schema of its search path
 * @param queried also through views, and if only for their columns
 * @param rowsUsed those whose rows go into what it leaves
 * @param changes in the order of the search path
 */
record StatementUse(
    int position,
    int job,
    String file,
    SqlStatement statement,
    Set<String> queried,
    Set<String> rowsUsed,
    Map<String, ObjectChange> changes) {
  /** The object must be among its {@link #changes}. */
  ObjectChange changeOf(String object) {
    return changes.getOrDefault(object, ObjectChange.DESCRIBES);
  }

  /** Whether it uses an object that it does not change. */
  boolean onlyReads(String object) {
    return queried.contains(object) && !changes.containsKey(object);
  }

  /** What goes into the objects that it leaves: rows, and if asked for also mere columns. */
  Stream<String> inputs(boolean withColumns) {
    return Stream.concat(
        rowsUsed.stream(), queried.stream().filter(it -> withColumns && onlyReads(it)));
  }
}
