package io.stowage.iceberg;

import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.Table;

/**
 * The Iceberg tables that one attempt reads. The catalog is asked once for each, so that calls with
 * different options see the same commits. For one thread at a time.
 */
public final class PinnedTables {
  private final Map<IcebergTableName, Table> tables = new HashMap<>();

  Table get(IcebergTableName name) {
    return tables.computeIfAbsent(name, IcebergTableName::pinExisting);
  }
}
