package io.stowage.columns.vector;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where the arrays of vectors come from. {@link #HEAP} allocates each one, and it lasts. A {@link
 * #reusing} arena lends arrays that its thread has used before, so that they stay in the
 * processor's cache, and are neither cleared nor collected.
 *
 * <p>A vector knows its arena, and whatever is gathered or computed from it draws from that arena
 * too. So a scan, a filter and a projection share the scan's arena, and all their arrays are free
 * again when the scan calls {@link #recycle} before its next batch. Whoever keeps rows beyond that
 * must copy them, as {@link Vector#compact} does.
 *
 * <p>An array may be longer than was asked for, and its content is arbitrary. A reusing arena
 * belongs to one thread at a time. When assertions are enabled it overwrites what it takes back, so
 * that tests and fuzzers catch an operator that keeps a lent array.
 */
public final class VectorArena {
  /**
   * The length of every lent array, with room for a batch that has some rows put before it. It is
   * an unusual one, so that a lent array is recognized even in a vector that has forgotten its
   * arena. Another array of this length is only copied in vain.
   */
  private static final int LENGTH = Batch.TARGET_ROWS * 5 / 4 + 76;

  /** Beyond this an arena allocates, so its memory is bounded however much is drawn from it. */
  private static final int MOST_BYTES = 2 * Batch.TARGET_BYTES;

  private static final boolean OVERWRITES = VectorArena.class.desiredAssertionStatus();

  /** A few rows should not take a whole array. Tests have few rows, and must lend. */
  private static final int FEWEST_ROWS = OVERWRITES ? 0 : 128;

  private static final int GARBAGE = 0x5A5A5A5A;

  private static final SpareArrays<int[]> INTS =
      new SpareArrays<>(Integer.BYTES, int[]::new, a -> Arrays.fill(a, GARBAGE));
  private static final SpareArrays<long[]> LONGS =
      new SpareArrays<>(Long.BYTES, long[]::new, a -> Arrays.fill(a, GARBAGE));
  private static final SpareArrays<double[]> DOUBLES =
      new SpareArrays<>(Double.BYTES, double[]::new, a -> Arrays.fill(a, GARBAGE));
  private static final SpareArrays<boolean[]> FLAGS =
      new SpareArrays<>(1, boolean[]::new, a -> Arrays.fill(a, true));

  public static final VectorArena HEAP = new VectorArena(0);

  private final LentArrays<int[]> ints = new LentArrays<>(INTS);
  private final LentArrays<long[]> longs = new LentArrays<>(LONGS);
  private final LentArrays<double[]> doubles = new LentArrays<>(DOUBLES);
  private final LentArrays<boolean[]> flags = new LentArrays<>(FLAGS);
  private final int mostBytes;
  private int bytes;

  private VectorArena(int mostBytes) {
    this.mostBytes = mostBytes;
  }

  public static VectorArena reusing() {
    return new VectorArena(MOST_BYTES);
  }

  public boolean lends() {
    return mostBytes > 0;
  }

  /** This arena if it lends, and otherwise the other. */
  public VectorArena or(VectorArena other) {
    return lends() ? this : other;
  }

  public int[] ints(int count) {
    return ints.canLend(count) ? ints.lend() : new int[count];
  }

  public long[] longs(int count) {
    return longs.canLend(count) ? longs.lend() : new long[count];
  }

  public double[] doubles(int count) {
    return doubles.canLend(count) ? doubles.lend() : new double[count];
  }

  public boolean[] flags(int count) {
    return flags.canLend(count) ? flags.lend() : new boolean[count];
  }

  /** A copy of the elements from {@code from} up to {@code to}. */
  public int[] copyOf(int[] source, int from, int to) {
    return ints.canLend(to - from)
        ? ints.lendCopy(source, from, to)
        : Arrays.copyOfRange(source, from, to);
  }

  long[] copyOf(long[] source, int from, int to) {
    return longs.canLend(to - from)
        ? longs.lendCopy(source, from, to)
        : Arrays.copyOfRange(source, from, to);
  }

  double[] copyOf(double[] source, int from, int to) {
    return doubles.canLend(to - from)
        ? doubles.lendCopy(source, from, to)
        : Arrays.copyOfRange(source, from, to);
  }

  /** Takes back every array that was lent. No vector of this arena may be read afterwards. */
  public void recycle() {
    if (lends()) {
      ints.recycle();
      longs.recycle();
      doubles.recycle();
      flags.recycle();
      bytes = 0;
    }
  }

  /** The bytes of the arrays that are lent now. */
  public long retainedBytes() {
    return bytes;
  }

  /** False if an array of this length is certainly not lent. */
  static boolean mayBeLent(int length) {
    return length == LENGTH;
  }

  /**
   * Each thread's arrays of one element type that no arena has lent. They outlast a task, which may
   * have only a few batches. The collector takes them if the heap runs short.
   */
  private static final class SpareArrays<A> {
    final int arrayBytes;
    final IntFunction<A> allocator;
    final Consumer<A> overwriter;

    @SuppressWarnings("ThreadLocalUsage") // All instances are static.
    private final ThreadLocal<SoftReference<Deque<A>>> ofThreads = new ThreadLocal<>();

    private volatile SoftReference<Deque<A>> shared = new SoftReference<>(null);

    SpareArrays(int elementBytes, IntFunction<A> allocator, Consumer<A> overwriter) {
      this.arrayBytes = elementBytes * LENGTH;
      this.allocator = allocator;
      this.overwriter = overwriter;
    }

    Deque<A> ofThisThread() {
      return Thread.currentThread().isVirtual() ? ofVirtualThreads() : ofPlatformThread();
    }

    /** A virtual thread serves one call, and would allocate every array anew. */
    private Deque<A> ofVirtualThreads() {
      Deque<A> arrays = shared.get();
      if (arrays == null) {
        arrays = new ConcurrentLinkedDeque<>();
        shared = new SoftReference<>(arrays);
      }
      return arrays;
    }

    private Deque<A> ofPlatformThread() {
      SoftReference<Deque<A>> known = ofThreads.get();
      Deque<A> arrays = known == null ? null : known.get();
      if (arrays == null) {
        arrays = new ArrayDeque<>();
        ofThreads.set(new SoftReference<>(arrays));
      }
      return arrays;
    }
  }

  /** The arrays of one element type that this arena has lent. */
  private final class LentArrays<A> {
    private final SpareArrays<A> spares;
    private final List<A> lent = new ArrayList<>();

    /** The spare arrays of the thread that used the arena last, which saves looking them up. */
    private Deque<A> kept = new ArrayDeque<>(0);

    private @Nullable Thread owner;

    LentArrays(SpareArrays<A> spares) {
      this.spares = spares;
    }

    boolean canLend(int count) {
      return count >= FEWEST_ROWS && count <= LENGTH && bytes + spares.arrayBytes <= mostBytes;
    }

    @SuppressWarnings("ReferenceEquality")
    private Deque<A> kept() {
      if (owner != Thread.currentThread()) {
        owner = Thread.currentThread();
        kept = spares.ofThisThread();
      }
      return kept;
    }

    A lend() {
      A array = kept().pollLast();
      if (array == null) {
        array = spares.allocator.apply(LENGTH);
      }
      bytes += spares.arrayBytes;
      lent.add(array);
      return array;
    }

    A lendCopy(A source, int from, int to) {
      A copy = lend();
      System.arraycopy(source, from, copy, 0, to - from);
      return copy;
    }

    void recycle() {
      if (OVERWRITES) {
        lent.forEach(spares.overwriter);
      }
      int room = lent.isEmpty() ? 0 : MOST_BYTES / spares.arrayBytes - kept().size();
      for (; room > 0 && !lent.isEmpty(); room--) {
        kept.addLast(lent.removeLast());
      }
      lent.clear();
    }
  }
}
