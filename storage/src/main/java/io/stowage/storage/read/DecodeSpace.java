package io.stowage.storage.read;

/** Working arrays that all the pages of one scan share. */
final class DecodeSpace {
  private byte[] bytes = new byte[0];
  private long[] lengths = new long[0];
  private int[] selection = new int[0];

  byte[] bytes(int count) {
    bytes = bytes.length < count ? new byte[count] : bytes;
    return bytes;
  }

  long[] lengths(int count) {
    lengths = lengths.length < count ? new long[count] : lengths;
    return lengths;
  }

  int[] selection(int count) {
    selection = selection.length < count ? new int[count] : selection;
    return selection;
  }
}
