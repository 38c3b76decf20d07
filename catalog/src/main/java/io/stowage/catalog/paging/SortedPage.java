package io.stowage.catalog.paging;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Neighbouring entries of a {@link PagedSortedMap}, in one array. Each key and each value stands
 * after its length. Its contents never change.
 */
final class SortedPage {
  private static final int MOST_BYTES = 16 << 10;
  private static final VarHandle LENGTH =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] firstKey;
  private final int length;
  private volatile Supplier<byte[]> bytes;

  /** Where some entry starts, near the last one that was sought. Threads may see any such place. */
  private int finger;

  /** There must be at least one entry. */
  SortedPage(byte[] entries) {
    firstKey = partAt(entries, 0);
    length = entries.length;
    bytes = () -> entries;
  }

  byte[] firstKey() {
    return firstKey;
  }

  int length() {
    return length;
  }

  byte[] bytes() {
    return bytes.get();
  }

  /** Lets the page leave the heap. */
  void pageOut() {
    bytes = BytePager.current().keepRarelyRead(bytes());
  }

  List<PagedSortedMap.Entry> entriesFrom(PageKey key) {
    byte[] page = bytes();
    return entries(page, seek(page, key.bytes), page.length);
  }

  List<PagedSortedMap.Entry> entriesBefore(PageKey key) {
    byte[] page = bytes();
    return entries(page, 0, seek(page, key.bytes));
  }

  /** Each is made only when it is read, since most readers want one or two. */
  private static List<PagedSortedMap.Entry> entries(byte[] page, int from, int to) {
    int[] starts = IntStream.iterate(from, at -> at < to, at -> afterEntry(page, at)).toArray();
    return Lists.transform(
        Ints.asList(starts),
        at -> new PagedSortedMap.Entry(new PageKey(partAt(page, at)), valueAt(page, at)));
  }

  Optional<ByteString> get(byte[] key) {
    byte[] page = bytes();
    int at = seek(page, key);
    return hasAt(page, at, key) ? Optional.of(valueAt(page, at)) : Optional.empty();
  }

  /** The pages that hold these entries once a key has been given a value, or has lost it. */
  List<SortedPage> changed(byte[] key, Optional<ByteString> value) {
    byte[] page = bytes();
    int at = seek(page, key);
    List<SortedPage> next = changed(page, at, key, value);
    if (next.size() == 1 && at < next.getFirst().length) {
      next.getFirst().finger = at;
    }
    return next;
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
    int added = value.map(own -> 2 * Integer.BYTES + key.length + own.size()).orElse(0);
    byte[] next = new byte[at + added + page.length - rest];
    ByteBuffer out = ByteBuffer.wrap(next).put(page, 0, at);
    value.ifPresent(own -> own.copyTo(out.putInt(key.length).put(key).putInt(own.size())));
    out.put(page, rest, page.length - rest);
    return next.length == 0 ? List.of() : split(next).map(SortedPage::new).toList();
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
    int last = finger;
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
    finger = last;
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
