package io.stowage.iceberg;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;

/**
 * The Iceberg tables that one attempt reads. The first answer of a catalog holds for each, so that
 * calls with different options or locations see the same commits. For one thread at a time.
 */
public final class PinnedTables {
  private final Map<IcebergTableName, Table> tables = new LinkedHashMap<>();

  Table get(IcebergTableName name) {
    return tables.computeIfAbsent(name, _ -> asFirstSeen(name.pinExisting()));
  }

  /**
   * Neither a location's options nor a table's id show that two names mean one table, since a
   * registered copy has its original's id. But only the same table has taken the same commits.
   */
  private Table asFirstSeen(Table table) {
    TableMetadata now = metadataOf(table);
    for (Map.Entry<IcebergTableName, Table> earlier : tables.entrySet()) {
      TableMetadata first = metadataOf(earlier.getValue());
      if (follows(now, first)
          && earlier
              .getKey()
              .pin()
              .filter(again -> hasReached(metadataOf(again), now))
              .isPresent()) {
        return new BaseTable(new StaticTableOperations(first, table.io()), table.name());
      }
    }
    return table;
  }

  private static boolean hasReached(TableMetadata table, TableMetadata version) {
    return Objects.equals(table.metadataFileLocation(), version.metadataFileLocation())
        || follows(table, version);
  }

  private static boolean follows(TableMetadata later, TableMetadata earlier) {
    return later.previousFiles().stream()
        .anyMatch(previous -> previous.file().equals(earlier.metadataFileLocation()));
  }

  private static TableMetadata metadataOf(Table table) {
    return ((HasTableOperations) table).operations().current();
  }
}
