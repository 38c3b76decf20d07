package io.stowage.catalog.paging;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A key of a {@link PagedSortedMap}: a section, and then parts by which keys are ordered. */
public final class PageKey {
  final byte[] bytes;

  PageKey(byte[] bytes) {
    this.bytes = bytes;
  }

  /** The prefix of all keys of one kind. The letter is stored, and no other kind may have it. */
  public static PageKey section(char letter) {
    return new PageKey(new byte[] {(byte) letter});
  }

  /** The number must not be negative. */
  public PageKey and(long number) {
    return new PageKey(Bytes.concat(bytes, Longs.toByteArray(number)));
  }

  /** The text must have no NUL, as no name in SQL has. */
  public PageKey and(String text) {
    return new PageKey(Bytes.concat(bytes, text.getBytes(StandardCharsets.UTF_8), new byte[1]));
  }

  /** Its last part, which must be a number. */
  public long lastNumber() {
    return ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES);
  }

  /** A key after all that start with this one, since no part starts with the highest byte. */
  public PageKey end() {
    return new PageKey(Bytes.concat(bytes, new byte[] {-1}));
  }

  boolean isBefore(PageKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes) < 0;
  }
}
