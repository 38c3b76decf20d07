package io.stowage.catalog.table;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import java.util.List;

/**
 * Interns schemes, lists of fields and of holders, and the values of subpartitions, so that each is
 * in memory once however many tables use it.
 */
final class MetadataInterner {
  private static final Interner<Scheme> SCHEMES = Interners.newWeakInterner();
  private static final Interner<List<WorkerId>> HOLDERS = Interners.newWeakInterner();

  private static final Interner<List<Field>> FIELDS = Interners.newWeakInterner();
  private static final Interner<Value> SUBPARTITIONS = Interners.newWeakInterner();

  private MetadataInterner() {}

  static Value subpartition(Value value) {
    return SUBPARTITIONS.intern(value);
  }

  static Scheme scheme(Scheme scheme) {
    return SCHEMES.intern(scheme);
  }

  static List<WorkerId> holders(List<WorkerId> holders) {
    return HOLDERS.intern(List.copyOf(holders));
  }

  static List<Field> fields(List<Field> fields) {
    return FIELDS.intern(fields);
  }

  static Layout layout(Layout layout) {
    return layout.partitioning()
            instanceof
            TablePartitioning.Partitioned(Scheme scheme, List<Integer> keys, Scheme slices)
        ? layout.withPartitioning(
            new TablePartitioning.Partitioned(scheme(scheme), keys, scheme(slices)))
        : layout;
  }
}
