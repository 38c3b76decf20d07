package io.stowage.model.limit;

import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Lets parsing and planning charge the client's session for memory that the length of a text does
 * not show. A few words can name a view of a megabyte, or a table of 1,600 columns, a thousand
 * times.
 */
public final class PlanningMemory {
  /** Small plans are not charged, so that an ordinary statement always gets in. */
  private static final long FREE_BYTES = 1 << 20;

  /** A word or symbol, once it is parsed and bound. */
  private static final int BYTES_PER_TOKEN = 500;

  private static final ScopedValue<LongConsumer> CURRENT = ScopedValue.newInstance();

  private static final ScopedValue<LongConsumer> METER = ScopedValue.newInstance();

  private PlanningMemory() {}

  /**
   * The scope of work whose plans are charged to an account. That is told the size of a plan as it
   * grows. If there is no room it may wait, or throw.
   */
  public static ScopedValue.Carrier chargedTo(LongConsumer account) {
    return ScopedValue.where(CURRENT, account);
  }

  /** Does some work, and tells {@code observer} the size of its plans before they are charged. */
  public static <T> T observedBy(LongConsumer observer, Supplier<T> work) {
    return chargedTo(observer.andThen(CURRENT.orElse(_ -> {}))).call(work::get);
  }

  /** Does some work, and tells {@code meter} the size of its plans, however small. */
  public static <T> T measuredBy(LongConsumer meter, Supplier<T> work) {
    return ScopedValue.where(METER, meter).call(work::get);
  }

  /** Says that the plan which this thread is making takes at least so many bytes. */
  public static void holdAtLeast(long bytes) {
    if (METER.isBound()) {
      METER.get().accept(bytes);
    }
    if (isCharged(bytes) && CURRENT.isBound()) {
      CURRENT.get().accept(bytes - FREE_BYTES);
    }
  }

  public static boolean isCharged(long bytes) {
    return bytes > FREE_BYTES;
  }

  public static long ofTokens(long tokens) {
    return BYTES_PER_TOKEN * tokens;
  }
}
