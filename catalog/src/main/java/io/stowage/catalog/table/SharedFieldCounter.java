package io.stowage.catalog.table;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Optional;

/**
 * Finds the fields that a table shares with a transaction's copy of it, and that are therefore in
 * memory once. Only one copy of a table is let off, since a snapshot stores each in full.
 */
final class SharedFieldCounter {
  private record NamedFields(String table, List<Field> fields) {
    static NamedFields of(Table table) {
      return new NamedFields(table.name(), table.fields());
    }
  }

  private final Multiset<NamedFields> published = HashMultiset.create();
  private final Multiset<NamedFields> copies = HashMultiset.create();
  private long savedBytes;

  /** The heap that is less than the sum of the tables' sizes. */
  long savedBytes() {
    return savedBytes;
  }

  /** How much less would be saved if this table had another name or other fields. */
  long savedBy(String key, Table table) {
    NamedFields own = NamedFields.of(table);
    boolean saves =
        published.contains(own) && copies.contains(own) && usesLike(key).count(own) == 1;
    return saves ? MetadataSize.sum(table.fields(), MetadataSize::of) : 0;
  }

  void replace(String key, Optional<Table> before, Optional<Table> after) {
    if (before.map(NamedFields::of).equals(after.map(NamedFields::of))) {
      return;
    }
    before.ifPresent(
        table -> {
          savedBytes -= savedBy(key, table);
          usesLike(key).remove(NamedFields.of(table));
        });
    after.ifPresent(
        table -> {
          usesLike(key).add(NamedFields.of(table));
          savedBytes += savedBy(key, table);
        });
  }

  private Multiset<NamedFields> usesLike(String key) {
    return StorageKeys.isPrivate(key) ? copies : published;
  }
}
