package io.stowage.columns.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Where the arrays of vectors come from. {@link #HEAP} allocates each one, and it lasts. A {@link
 * #reusing} arena lends the same few arrays again and again, so that they stay in the processor's
 * cache, and are neither cleared nor collected.
 *
 * <p>A vector knows its arena, and whatever is gathered or computed from it draws from that arena
 * too. So a scan, a filter and a projection share the scan's arena, and all their arrays are free
 * again when the scan calls {@link #recycle} before its next batch. Whoever keeps rows beyond that
 * must copy them, as {@link Vector#compact} does.
 *
 * <p>An array may be longer than was asked for, and its content is arbitrary. A reusing arena
 * belongs to one thread. When assertions are enabled it overwrites what it takes back, so that
 * tests and fuzzers catch an operator that keeps a lent array.
 */
public final class VectorArena {
  public static final VectorArena HEAP = new VectorArena(0);

  /**
   * The length of every lent array. It is an unusual one, so that a lent array is recognized even
   * in a vector that has forgotten its arena. Another array of this length is only copied in vain.
   */
  private static final int LENGTH = Batch.TARGET_ROWS * 5 / 4 + 76;

  /** Beyond this an arena allocates, so its memory is bounded however much is drawn from it. */
  private static final int MOST_BYTES = 2 * Batch.TARGET_BYTES;

  private static final boolean OVERWRITES = VectorArena.class.desiredAssertionStatus();

  /** A task of a few rows should not pay for whole arrays. Tests have few rows, and must lend. */
  private static final int FEWEST_ROWS = OVERWRITES ? 0 : 128;

  private static final int GARBAGE = 0x5A5A5A5A;

  private final Pool<int[]> ints =
      new Pool<>(Integer.BYTES, int[]::new, a -> Arrays.fill(a, GARBAGE));
  private final Pool<long[]> longs =
      new Pool<>(Long.BYTES, long[]::new, a -> Arrays.fill(a, GARBAGE));
  private final Pool<double[]> doubles =
      new Pool<>(Double.BYTES, double[]::new, a -> Arrays.fill(a, GARBAGE));
  private final Pool<boolean[]> flags = new Pool<>(1, boolean[]::new, a -> Arrays.fill(a, true));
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
    }
  }

  public long retainedBytes() {
    return bytes;
  }

  /** False if an array of this length is certainly not lent. */
  static boolean mayBeLent(int length) {
    return length == LENGTH;
  }

  /** The arrays of one element type, of which the first few are lent. */
  private final class Pool<A> {
    private final int arrayBytes;
    private final IntFunction<A> allocator;
    private final Consumer<A> overwriter;
    private final List<A> arrays = new ArrayList<>();
    private int lent;

    Pool(int elementBytes, IntFunction<A> allocator, Consumer<A> overwriter) {
      this.arrayBytes = elementBytes * LENGTH;
      this.allocator = allocator;
      this.overwriter = overwriter;
    }

    boolean canLend(int count) {
      return count >= FEWEST_ROWS
          && count <= LENGTH
          && (lent < arrays.size() || bytes + arrayBytes <= mostBytes);
    }

    A lend() {
      if (lent == arrays.size()) {
        bytes += arrayBytes;
        arrays.add(allocator.apply(LENGTH));
        if (OVERWRITES) {
          overwriter.accept(arrays.getLast());
        }
      }
      return arrays.get(lent++);
    }

    A lendCopy(A source, int from, int to) {
      A copy = lend();
      System.arraycopy(source, from, copy, 0, to - from);
      return copy;
    }

    void recycle() {
      if (OVERWRITES) {
        arrays.subList(0, lent).forEach(overwriter);
      }
      lent = 0;
    }
  }
}
