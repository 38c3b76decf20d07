package io.stowage.columns.row;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Gives equal layouts of recent pages one array, wherever the pages came from. A reader can then
 * tell by one comparison that the rows of two pages can be unpacked together.
 */
final class SharedLayouts {
  private static final AtomicReferenceArray<@Nullable WeakReference<PackedColumn[]>> RECENT =
      new AtomicReferenceArray<>(1 << 10);

  private SharedLayouts() {}

  static PackedColumn[] intern(PackedColumn[] columns) {
    if (HeapColumn.isAmong(columns)) {
      return columns;
    }
    int slot = Math.floorMod(Arrays.hashCode(columns), RECENT.length());
    WeakReference<PackedColumn[]> recent = RECENT.get(slot);
    PackedColumn[] known = recent == null ? null : recent.get();
    if (known != null && Arrays.equals(known, columns)) {
      return known;
    }
    RECENT.set(slot, new WeakReference<>(columns));
    return columns;
  }
}
