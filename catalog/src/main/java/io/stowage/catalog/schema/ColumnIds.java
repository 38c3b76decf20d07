package io.stowage.catalog.schema;

import io.stowage.catalog.table.MetadataSize;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The ids by which views know a table's columns. An id follows RENAME COLUMN, ends with DROP
 * COLUMN, and passes by name through CREATE OR REPLACE TABLE, which is why the ids in files do not
 * serve. It is the name that the column first had, and the number of such changes that the table
 * had seen.
 *
 * <pre>
 * CREATE TABLE t (a, b)      a is a@0, b is b@0    nothing is stored yet
 * RENAME a TO x; DROP b      x is a@0
 * ADD COLUMN b               x is a@0, b is b@2
 * </pre>
 *
 * @param older the ids from before the last change that are still in use. Two have one name if a
 *     column was renamed to take the place of one that a CREATE OR REPLACE had left out.
 */
public record ColumnIds(long changes, List<NamedId> older) {
  static final ColumnIds NONE = new ColumnIds(0, List.of());

  /** The id of one column. */
  public record ColumnId(String firstName, long since) {}

  /** An id, and the name that its column has now. */
  public record NamedId(ColumnId id, String name) {}

  /** Gives the id of the column that has a name now. */
  Function<String, ColumnId> ids() {
    Map<String, ColumnId> ids = new HashMap<>();
    older.forEach(each -> ids.putIfAbsent(each.name(), each.id()));
    return name -> ids.getOrDefault(name, new ColumnId(name, changes));
  }

  /** Gives the present name of a column, or empty if it has been dropped. */
  Function<ColumnId, Optional<String>> presentNames() {
    Map<ColumnId, String> names = new HashMap<>();
    older.forEach(each -> names.put(each.id(), each.name()));
    return id ->
        id.since() == changes ? Optional.of(id.firstName()) : Optional.ofNullable(names.get(id));
  }

  /** {@code newNames} has the columns that change, and is empty for one that is dropped. */
  ColumnIds after(Map<String, Optional<String>> newNames, Stream<ColumnId> inUse) {
    Function<ColumnId, Optional<String>> before = presentNames();
    return new ColumnIds(
        changes + 1,
        inUse
            .distinct()
            .flatMap(
                id ->
                    before
                        .apply(id)
                        .flatMap(name -> newNames.getOrDefault(name, Optional.of(name)))
                        .map(name -> new NamedId(id, name))
                        .stream())
            .toList());
  }

  /** With ids that had ended, for names that have none. */
  ColumnIds with(List<NamedId> revived) {
    return new ColumnIds(changes, Stream.concat(older.stream(), revived.stream()).toList());
  }

  long heapBytes() {
    return older.stream()
        .mapToLong(
            each ->
                MetadataSize.ENTRY
                    + MetadataSize.of(each.name())
                    + MetadataSize.of(each.id().firstName()))
        .sum();
  }
}
