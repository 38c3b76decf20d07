package io.stowage.protocol.wire;

import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Remembers what some recent immutable values were converted to, so that one which is in many
 * messages is encoded or decoded once. A value may hold many megabytes that nobody is charged for
 * once its job has ended, so this keeps nothing from being collected. Safe for many threads.
 */
public final class RecentConversions<K, V> {
  private static final int PLACES = 256;

  private final ToIntFunction<K> hash;
  private final BiPredicate<K, K> same;
  private final Function<K, V> conversion;
  private final AtomicReferenceArray<WeakReference<Entry<K, V>>> places =
      new AtomicReferenceArray<>(PLACES);

  private record Entry<K, V>(K from, V to) {}

  private RecentConversions(
      ToIntFunction<K> hash, BiPredicate<K, K> same, Function<K, V> conversion) {
    this.hash = hash;
    this.same = same;
    this.conversion = conversion;
  }

  /** For values that cost as much to compare as to convert. */
  @SuppressWarnings("ReferenceEquality")
  public static <K, V> RecentConversions<K, V> byIdentity(Function<K, V> conversion) {
    return new RecentConversions<>(System::identityHashCode, (a, b) -> a == b, conversion);
  }

  static <K, V> RecentConversions<K, V> byEquality(Function<K, V> conversion) {
    return new RecentConversions<>(Object::hashCode, Object::equals, conversion);
  }

  public V of(K value) {
    int place = Math.floorMod(hash.applyAsInt(value), PLACES);
    WeakReference<Entry<K, V>> cached = places.get(place);
    Entry<K, V> entry = cached == null ? null : cached.get();
    if (entry == null || !same.test(entry.from(), value)) {
      entry = new Entry<>(value, conversion.apply(value));
      places.set(place, new WeakReference<>(entry));
    }
    return entry.to();
  }
}
