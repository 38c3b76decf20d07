package io.stowage.model.table;

import java.util.Optional;
import java.util.stream.Stream;

/**
 * A stored join and the table that it belongs to. A plan reads one with an ordinary scan, which
 * gives the layout's {@linkplain SecondLayout#storedName stored name} in place of a table's.
 */
public record NamedStoredJoin(Table table, SecondLayout layout) {
  /** The stored join that a scan of this name reads, unless it is the name of a table. */
  public static Optional<NamedStoredJoin> find(String storedName, TableLookup tables) {
    return SecondLayout.tableOfStoredName(storedName).flatMap(tables::find).stream()
        .flatMap(NamedStoredJoin::allOf)
        .filter(stored -> stored.storedName().equals(storedName))
        .findFirst();
  }

  public static Stream<NamedStoredJoin> allOf(Table table) {
    return table.secondLayouts().stream()
        .filter(SecondLayout::isJoin)
        .map(layout -> new NamedStoredJoin(table, layout));
  }

  public String storedName() {
    return SecondLayout.storedName(table.name(), layout.name());
  }

  public StoredJoin definition() {
    return layout.join().orElseThrow();
  }

  public String partnerName() {
    return definition().join().partner();
  }

  /** Whether it holds the join of the two tables as they are in this state of the catalog. */
  public boolean isCurrent(TableLookup tables) {
    // A layout that has lost its files lags, although its table has not changed.
    return !layout.lags()
        && tables
            .find(partnerName())
            .filter(it -> definition().wasBuiltFrom(table, it))
            .isPresent();
  }

  /** Its files, described as a table of their own. */
  public Table asTable() {
    return layout.asTable(table);
  }
}
