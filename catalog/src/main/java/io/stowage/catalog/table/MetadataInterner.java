package io.stowage.catalog.table;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.WorkerId;
import java.util.List;

/**
 * Interns schemes and lists of holders, so that each is in memory once however many tables use it.
 */
final class MetadataInterner {
  private static final Interner<Scheme> SCHEMES = Interners.newWeakInterner();
  private static final Interner<List<WorkerId>> HOLDERS = Interners.newWeakInterner();

  private MetadataInterner() {}

  static Scheme scheme(Scheme scheme) {
    return SCHEMES.intern(scheme);
  }

  static List<WorkerId> holders(List<WorkerId> holders) {
    return HOLDERS.intern(List.copyOf(holders));
  }

  static Layout layout(Layout layout) {
    return layout.partitioning()
            instanceof
            TablePartitioning.Partitioned(Scheme scheme, List<Integer> keys, Scheme slices)
        ? new Layout(
            new TablePartitioning.Partitioned(scheme(scheme), keys, scheme(slices)), layout.order())
        : layout;
  }
}
