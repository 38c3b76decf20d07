package io.stowage.catalog.paging;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Neighbouring entries of a {@link PagedSortedMap}. Each key and each value stands after its
 * length. Its contents never change.
 *
 * <p>A stored page is one array. A page that a change has just made is in runs of whole entries, so
 * that the next change copies one run and shares the others.
 */
final class SortedPage {
  private static final int MOST_BYTES = 16 << 10;
  private static final int RUN_BYTES = 512;
  private static final VarHandle LENGTH =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] firstKey;
  private final int length;
  private volatile Supplier<List<byte[]>> runs;

  /**
   * Where some entry starts, near the last one that was sought while the page was one array.
   * Threads may see any such place.
   */
  private int finger;

  /** There must be at least one entry. */
  SortedPage(byte[] entries) {
    this(List.of(entries), entries.length);
  }

  private SortedPage(List<byte[]> runs, int length) {
    firstKey = partAt(runs.getFirst(), 0);
    this.length = length;
    this.runs = () -> runs;
  }

  byte[] firstKey() {
    return firstKey;
  }

  int length() {
    return length;
  }

  byte[] bytes() {
    return joined(runs.get());
  }

  private static byte[] joined(List<byte[]> runs) {
    return runs.size() == 1 ? runs.getFirst() : Bytes.concat(runs.toArray(byte[][]::new));
  }

  /** Lets the page leave the heap. */
  void pageOut() {
    Supplier<byte[]> kept = BytePager.current().keepRarelyRead(bytes());
    runs = () -> List.of(kept.get());
  }

  Iterable<PagedSortedMap.Entry> entriesFrom(PageKey key) {
    List<byte[]> all = runs.get();
    int index = runFor(all, key.bytes);
    byte[] run = all.get(index);
    return Iterables.concat(
        entries(run, seek(run, key.bytes), run.length),
        Iterables.concat(Lists.transform(all.subList(index + 1, all.size()), SortedPage::entries)));
  }

  /** Last first. */
  Iterable<PagedSortedMap.Entry> entriesBefore(PageKey key) {
    List<byte[]> all = runs.get();
    int index = runFor(all, key.bytes);
    byte[] run = all.get(index);
    return Iterables.concat(
        entries(run, 0, seek(run, key.bytes)).reversed(),
        Iterables.concat(
            Lists.transform(
                all.subList(0, index).reversed(), earlier -> entries(earlier).reversed())));
  }

  private static List<PagedSortedMap.Entry> entries(byte[] run) {
    return entries(run, 0, run.length);
  }

  /** Each is made only when it is read, since most readers want one or two. */
  private static List<PagedSortedMap.Entry> entries(byte[] page, int from, int to) {
    int[] starts = IntStream.iterate(from, at -> at < to, at -> afterEntry(page, at)).toArray();
    return Lists.transform(
        Ints.asList(starts),
        at -> new PagedSortedMap.Entry(new PageKey(partAt(page, at)), valueAt(page, at)));
  }

  Optional<ByteString> get(byte[] key) {
    List<byte[]> all = runs.get();
    byte[] run = all.get(runFor(all, key));
    int at = seek(run, key);
    return hasAt(run, at, key) ? Optional.of(valueAt(run, at)) : Optional.empty();
  }

  /** The pages that hold these entries once a key has been given a value, or has lost it. */
  List<SortedPage> changed(byte[] key, Optional<ByteString> value) {
    List<byte[]> all = runs.get();
    int index = runFor(all, key);
    byte[] run = all.get(index);
    int at = seek(run, key);
    int rest = hasAt(run, at, key) ? afterEntry(run, at) : at;
    int nextLength = length - (rest - at) + entryBytes(key, value);
    if (nextLength == 0 || nextLength > MOST_BYTES) {
      byte[] page = joined(all);
      return changed(page, seek(page, key), key, value);
    }
    List<byte[]> next = new ArrayList<>(all.size() + 1);
    next.addAll(all.subList(0, index));
    addAsRuns(next, spliced(run, at, rest, key, value));
    next.addAll(all.subList(index + 1, all.size()));
    return List.of(new SortedPage(next, nextLength));
  }

  private static void addAsRuns(List<byte[]> runs, byte[] entries) {
    int from = 0;
    for (int at = 0; entries.length - at >= RUN_BYTES; at = afterEntry(entries, at)) {
      if (at - from >= RUN_BYTES) {
        runs.add(Arrays.copyOfRange(entries, from, at));
        from = at;
      }
    }
    if (entries.length > 0) {
      runs.add(from == 0 ? entries : Arrays.copyOfRange(entries, from, entries.length));
    }
  }

  /** The last run that does not start after the key, or else the first. */
  private static int runFor(List<byte[]> runs, byte[] key) {
    int index = runs.size() - 1;
    while (index > 0 && compareAt(runs.get(index), 0, key) > 0) {
      index--;
    }
    return index;
  }

  /** The pages of a map that has only this key, if it has a value. */
  static List<SortedPage> ofOne(byte[] key, Optional<ByteString> value) {
    return changed(new byte[0], 0, key, value);
  }

  private static List<SortedPage> changed(
      byte[] page, int at, byte[] key, Optional<ByteString> value) {
    int rest = hasAt(page, at, key) ? afterEntry(page, at) : at;
    if (page.length > 0
        && Math.max(page.length - (rest - at), value.map(ByteString::size).orElse(0))
            > MOST_BYTES) {
      // A large entry has a page of its own, which its neighbours need not copy.
      return Stream.of(pagesOf(page, 0, at), ofOne(key, value), pagesOf(page, rest, page.length))
          .flatMap(List::stream)
          .toList();
    }
    byte[] next = spliced(page, at, rest, key, value);
    return next.length == 0 ? List.of() : split(next).map(SortedPage::new).toList();
  }

  /** A copy that has the entry, if it has a value, in place of all from one place to another. */
  private static byte[] spliced(
      byte[] entries, int at, int rest, byte[] key, Optional<ByteString> value) {
    byte[] next = new byte[at + entryBytes(key, value) + entries.length - rest];
    ByteBuffer out = ByteBuffer.wrap(next).put(entries, 0, at);
    value.ifPresent(own -> own.copyTo(out.putInt(key.length).put(key).putInt(own.size())));
    out.put(entries, rest, entries.length - rest);
    return next;
  }

  private static int entryBytes(byte[] key, Optional<ByteString> value) {
    return value.isPresent() ? 2 * Integer.BYTES + key.length + value.get().size() : 0;
  }

  private static List<SortedPage> pagesOf(byte[] page, int from, int to) {
    return from == to
        ? List.of()
        : List.of(
            new SortedPage(to - from == page.length ? page : Arrays.copyOfRange(page, from, to)));
  }

  private static Stream<byte[]> split(byte[] page) {
    int cut = afterEntry(page, 0);
    if (page.length <= MOST_BYTES || cut == page.length) {
      return Stream.of(page);
    }
    while (afterEntry(page, cut) <= page.length / 2) {
      cut = afterEntry(page, cut);
    }
    return Stream.concat(
        split(Arrays.copyOf(page, cut)), split(Arrays.copyOfRange(page, cut, page.length)));
  }

  /**
   * Where the first entry starts whose key is not less. A large command goes through keys in order.
   */
  private int seek(byte[] page, byte[] key) {
    boolean whole = page.length == length;
    int last = whole ? finger : 0;
    int at = compareAt(page, last, key) <= 0 ? last : 0;
    last = at;
    while (at < page.length) {
      int order = compareAt(page, at, key);
      last = order <= 0 ? at : last;
      if (order >= 0) {
        break;
      }
      at = afterEntry(page, at);
    }
    if (whole) {
      finger = last;
    }
    return at;
  }

  private static boolean hasAt(byte[] page, int at, byte[] key) {
    return at < page.length && compareAt(page, at, key) == 0;
  }

  private static int compareAt(byte[] page, int at, byte[] key) {
    return Arrays.compareUnsigned(
        page, at + Integer.BYTES, afterPart(page, at), key, 0, key.length);
  }

  private static ByteString valueAt(byte[] page, int entry) {
    int start = afterPart(page, entry) + Integer.BYTES;
    return UnsafeByteOperations.unsafeWrap(page, start, afterEntry(page, entry) - start);
  }

  private static byte[] partAt(byte[] page, int at) {
    return Arrays.copyOfRange(page, at + Integer.BYTES, afterPart(page, at));
  }

  private static int afterEntry(byte[] page, int at) {
    return afterPart(page, afterPart(page, at));
  }

  private static int afterPart(byte[] page, int at) {
    return at + Integer.BYTES + (int) LENGTH.get(page, at);
  }
}
