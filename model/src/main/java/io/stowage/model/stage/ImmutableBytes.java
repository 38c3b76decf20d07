package io.stowage.model.stage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable byte array with value equality. */
public final class ImmutableBytes {
  public static final ImmutableBytes EMPTY = new ImmutableBytes(new byte[0]);

  private final byte[] bytes;

  private ImmutableBytes(byte[] bytes) {
    this.bytes = bytes;
  }

  public static ImmutableBytes copyOf(byte[] bytes) {
    return new ImmutableBytes(bytes.clone());
  }

  /** Takes an array that nobody will change, without a copy. */
  public static ImmutableBytes adopt(byte[] bytes) {
    return new ImmutableBytes(bytes);
  }

  /** The bytes themselves, which must not be changed. */
  public byte[] shared() {
    return bytes;
  }

  public byte[] toArray() {
    return bytes.clone();
  }

  public int size() {
    return bytes.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ImmutableBytes that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return bytes.length + " bytes";
  }
}
