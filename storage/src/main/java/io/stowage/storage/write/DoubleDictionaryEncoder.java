package io.stowage.storage.write;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Vector;
import java.util.Arrays;

/**
 * A dictionary encoder for DOUBLEs. It compares their bits, so that -0.0 and 0.0 are both
 * preserved.
 */
final class DoubleDictionaryEncoder extends DictionaryEncoder {
  @Override
  boolean encode(Vector present, int from, int to, long[] codes) {
    double[] values = ((DoubleVector) present).values();
    for (int i = from; i < to; i++) {
      int code = codeOf(Double.doubleToRawLongBits(values[i]));
      if (code == FULL) {
        return false;
      }
      codes[i] = code;
    }
    return true;
  }

  private int codeOf(long bits) {
    for (int slot = firstSlot(bits); ; slot = nextSlot(slot)) {
      int code = codeAt(slot);
      if (code < 0) {
        return add(bits);
      }
      if (wordOf(code) == bits) {
        return code;
      }
    }
  }

  @Override
  Vector values() {
    double[] values = new double[entries()];
    Arrays.setAll(values, code -> Double.longBitsToDouble(wordOf(code)));
    return DoubleVector.of(values);
  }

  @Override
  Vector reduce(Vector present, long[] codes) {
    return present;
  }
}
