package io.stowage.execution.hash;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.NumericVectorBuilder;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Encodes a NUMERIC key so that equal numbers get equal lanes, whatever their scales. The scale of
 * the first key becomes the usual one, and a number is written in the first way that holds it:
 *
 * <pre>
 *   number (usual scale 2)   unscaled value   form
 *   1.5, 1.50, 1.500         150              0
 *   1.125, 1.1250            1125             1 + its fewest places
 *   1e60, NaN                0                minus the id of its text
 * </pre>
 *
 * So keys of one scale cost what integers do. Decoding gives the number, but not its scale.
 */
final class ScaledKeyEncoder implements KeyColumnEncoder {
  private static final int UNSET = -1;

  private final StringInternTable longNumbers;
  private final boolean insertsNewKeys;
  private int usualScale;

  ScaledKeyEncoder() {
    this(new StringInternTable(), true, UNSET);
  }

  private ScaledKeyEncoder(StringInternTable longNumbers, boolean insertsNewKeys, int usualScale) {

    this.longNumbers = longNumbers;
    this.insertsNewKeys = insertsNewKeys;
    this.usualScale = usualScale;
  }

  @Override
  public void encode(Vector keys, List<LongVector> lanes, VectorArena arena) {
    NumericVector numbers = (NumericVector) keys;
    for (int row = 0; usualScale == UNSET && row < numbers.size(); row++) {
      usualScale = numbers.isNull(row) ? UNSET : Math.max(numbers.scale(row), 0);
    }
    if (usualScale == UNSET || (numbers.hasOneScale() && numbers.scale() == usualScale)) {
      encodeUnscaled(numbers.unscaled(), lanes);
      lanes.add(LongVector.constant(0, numbers.size()));
      return;
    }
    int rows = numbers.size();
    long[] high = new long[rows];
    long[] low = new long[rows];
    long[] forms = new long[rows];
    UnscaledRegister value = new UnscaledRegister();
    for (int row = 0; row < rows; row++) {
      if (!numbers.isNull(row)) {
        forms[row] = numbers.loadAt(row, usualScale, value) ? 0 : loadUnusual(numbers, row, value);
        high[row] = value.high();
        low[row] = value.low();
      }
    }
    encodeUnscaled(new Int128Vector(high, low, numbers.nulls(), rows).narrow(), lanes);
    lanes.add(LongVector.of(forms));
  }

  /** The low 64 bits, and how the high ones differ from their sign, which is usually not at all. */
  private static void encodeUnscaled(Vector unscaled, List<LongVector> lanes) {
    int rows = unscaled.size();
    if (unscaled instanceof Int128Vector wide) {
      lanes.add(new LongVector(wide.low(), wide.nulls(), rows));
      lanes.add(
          LongVector.generate(
              rows, row -> wide.isNull(row) ? 0 : wide.high()[row] ^ (wide.low()[row] >> 63)));
    } else {
      lanes.add((LongVector) unscaled);
      lanes.add(LongVector.constant(0, rows));
    }
  }

  private static Vector decodeUnscaled(LongVector low, LongVector excess) {
    if (isZero(excess)) {
      return low;
    }
    long[] high = new long[low.size()];
    Arrays.setAll(high, row -> excess.get(row) ^ (low.get(row) >> 63));
    return new Int128Vector(
            high, Arrays.copyOf(low.values(), high.length), low.compact().nulls(), high.length)
        .narrow();
  }

  private static boolean isZero(LongVector lane) {
    return lane.isConstant() && lane.min() == 0;
  }

  /** Loads the unscaled value of a number that has none at the usual scale, and gives its form. */
  private long loadUnusual(NumericVector numbers, int row, UnscaledRegister value) {
    if (!numbers.isExceptional(row)) {
      return 1L + numbers.scale(row) - value.load(numbers, row).stripZeros(numbers.scale(row));
    }
    Value shortest = Value.canonical(numbers.number(row));
    NumericVector single = (NumericVector) Vector.of(NumericType.PLAIN, List.of(shortest));
    value.load(single, 0);
    if (!single.isExceptional(0)) {
      return 1L + single.scale(0);
    }
    TextVector text = single.exceptionTexts();
    int hash = StringInternTable.hash(text, 0);
    int id = insertsNewKeys ? longNumbers.insert(text, 0, hash) : longNumbers.find(text, 0, hash);
    // No row has form 1 with the unscaled value zero, which every scale holds.
    return id == PackedKeyIndex.ABSENT ? 1 : -id;
  }

  @Override
  public Vector decode(Iterator<LongVector> lanes, VectorArena arena) {
    NumericVector usual =
        NumericVector.of(decodeUnscaled(lanes.next(), lanes.next()), Math.max(usualScale, 0));
    LongVector formLane = lanes.next();
    if (isZero(formLane)) {
      return usual;
    }
    long[] forms = formLane.values();
    int rows = usual.size();
    NumericVectorBuilder numbers = new NumericVectorBuilder(rows);
    for (int row = 0; row < rows; row++) {
      if (forms[row] == 0) {
        numbers.appendRow(usual, row);
      } else if (forms[row] > 0) {
        numbers.append(usual.high(row), usual.low()[row], (int) forms[row] - 1);
      } else {
        TextVector text =
            new TextVector(longNumbers.entries(), new int[] {(int) -forms[row]}, null, 1);
        numbers.append(NumericVector.parseException(text.string(0)));
      }
    }
    return numbers.build();
  }

  @Override
  public KeyColumnEncoder reader() {
    return new ScaledKeyEncoder(longNumbers, false, usualScale);
  }

  @Override
  public void clear() {
    longNumbers.clear();
  }

  @Override
  public long bytes() {
    return longNumbers.bytes();
  }
}
