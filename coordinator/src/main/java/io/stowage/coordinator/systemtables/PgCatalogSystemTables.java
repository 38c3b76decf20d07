package io.stowage.coordinator.systemtables;

import com.google.common.base.Splitter;
import io.stowage.catalog.client.Catalog;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.Field;
import io.stowage.model.type.Value;
import io.stowage.sql.pgcatalog.PgCatalogDatabase;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The relations of pg_catalog and information_schema as system tables, for statements that use them
 * together with other tables, or write or copy their rows. An OID is then a BIGINT and an array
 * TEXT.
 */
final class PgCatalogSystemTables {
  private PgCatalogSystemTables() {}

  static Optional<SystemTable<?>> find(String name) {
    return PgCatalogDatabase.fieldsOf(name).map(fields -> table(name, fields));
  }

  private static SystemTable<List<Value>> table(String name, List<Field> fields) {
    return new SystemTable<>(
        name,
        IntStream.range(0, fields.size())
            .mapToObj(i -> new SystemTable.Attribute<List<Value>>(fields.get(i), row -> row.get(i)))
            .toList(),
        (sources, pushdown) -> rows(name, sources.catalog(), pushdown.visibility().reader()));
  }

  /**
   * The rows that the statement keeps are counted as they are collected, so none are reserved here.
   */
  private static Stream<List<Value>> rows(String name, Catalog catalog, UserIdentity user) {
    var listing = new CatalogDatabaseListing(catalog, user, _ -> {});
    return new PgCatalogDatabase(listing, Optional.empty())
        .table(Splitter.on('.').splitToList(name)).orElseThrow().rows().get().stream();
  }
}
