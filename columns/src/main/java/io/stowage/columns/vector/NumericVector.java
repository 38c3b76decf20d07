package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.ScaleRange;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * NUMERICs, each with its own scale: 1.5 and 1.50 are equal, and yet print differently. The vector
 * takes the cheapest of three forms that holds its rows.
 *
 * <pre>
 *   rows               unscaled      scales              exceptions
 *   1.50, 2.25         150, 225      2, for all rows
 *   1.5, 2.25          15, 225       1, 2
 *   1.5, 1e60, NaN     15, 0, 0      1, EXCEPTIONAL x2   null, 1e60, NaN
 * </pre>
 *
 * <p>A row is exceptional if it is NaN or an infinity, if its unscaled value needs more than 128
 * bits, or if its scale is above {@link #MAX_INLINE_SCALE}, and never otherwise.
 *
 * <p>Computed rows of several scales may instead be <em>aligned</em>: 1.5 and 2.25 are then held as
 * 150 and 225, beside their scales 1 and 2. Arithmetic treats them as rows of one scale, and the
 * unscaled values are derived only if they are asked for.
 *
 * <p>The form may change from batch to batch. If the type declares a scale, every row that is not
 * NULL and is finite has that scale. A vector of only NULLs may have any.
 */
public final class NumericVector extends Vector {
  /** The largest scale of a row that is not exceptional. */
  public static final int MAX_INLINE_SCALE = Byte.MAX_VALUE;

  /** Stands in for the scale of an exceptional row, whose unscaled value is zero. */
  public static final byte EXCEPTIONAL = -1;

  private static final int PLACES_PER_WORD = 19;

  /**
   * The unscaled values, at {@link #scale} if the vector is aligned, and otherwise at their own.
   */
  private final Vector digits;

  private final boolean aligned;

  // Racing readers may each compute it. That is harmless, since a vector's fields are final.
  private @Nullable Vector unscaled;

  private final int scale;
  private final byte @Nullable [] scales;
  private final @Nullable Value @Nullable [] exceptions;

  NumericVector(
      Vector unscaled,
      int scale,
      byte @Nullable [] scales,
      @Nullable Value @Nullable [] exceptions) {
    this(unscaled, scales == null, scale, scales, exceptions);
  }

  private NumericVector(
      Vector digits,
      boolean aligned,
      int scale,
      byte @Nullable [] scales,
      @Nullable Value @Nullable [] exceptions) {
    super(digits.size(), digits.nulls(), digits.arena());
    if (!(digits instanceof LongVector || digits instanceof Int128Vector)) {
      throw new IllegalArgumentException("unscaled values must be whole numbers");
    }
    this.digits = digits;
    this.aligned = aligned;
    this.unscaled = aligned && scales != null ? null : digits;
    this.scale = Objects.checkIndex(scale, MAX_INLINE_SCALE + 1);
    this.scales = scales;
    this.exceptions = exceptions;
  }

  /**
   * Rows of one scale, from 0 to {@link #MAX_INLINE_SCALE}.
   *
   * @param unscaled a {@link LongVector} or an {@link Int128Vector}, which also says what is NULL
   */
  public static NumericVector of(Vector unscaled, int scale) {
    return new NumericVector(unscaled, scale, null, null);
  }

  /** Rows with a scale each, none of them exceptional. The array is dropped if they all agree. */
  public static NumericVector of(Vector unscaled, byte[] scales) {
    return simplest(unscaled, scales, null);
  }

  /**
   * As {@link #of(Vector, byte[])}, with exceptional rows.
   *
   * @param texts the {@link #exceptionTexts} of the rows whose scale is {@link #EXCEPTIONAL}
   * @throws NumberFormatException if one is not a number
   */
  public static NumericVector of(Vector unscaled, byte[] scales, TextVector texts) {
    NumericVectorBuilder numbers = new NumericVectorBuilder(unscaled.size());
    NumericVector inline = new NumericVector(unscaled, 0, scales, null);
    for (int row = 0, next = 0; row < unscaled.size(); row++) {
      if (inline.isExceptional(row) && !inline.isNull(row)) {
        numbers.append(parseException(texts.string(next++)));
      } else {
        numbers.appendRow(inline, row);
      }
    }
    return numbers.build();
  }

  /**
   * Rows with a scale each, from their unscaled values at one scale that is no smaller. Each must
   * end in as many zeros as it has fewer places.
   */
  public static NumericVector ofAligned(LongVector values, int scale, byte[] scales) {
    int common = ScaleAlignment.commonScale(scales, values.nulls(), values.size());
    return common < 0
        ? new NumericVector(values, true, scale, scales, null)
        : of(common == scale ? values : ScaleAlignment.lower(values, scale, scales), common);
  }

  /** A number as text that keeps its scale. Stored files hold it. */
  public static String formatException(Value number) {
    return number instanceof Value.Exact(BigDecimal exact)
        ? exact.toPlainString()
        : Double.toString(((Value.Real) number).value());
  }

  /** The inverse of {@link #formatException}. */
  public static Value parseException(String text) {
    return switch (text) {
      case "NaN", "Infinity", "-Infinity" -> new Value.Real(Double.parseDouble(text));
      default -> {
        if (text.contains("e") || text.contains("E")) {
          throw new NumberFormatException("an exponent could stand for any number of digits");
        }
        yield new Value.Exact(new BigDecimal(text));
      }
    };
  }

  /**
   * The unscaled values, as a {@link LongVector} or an {@link Int128Vector} with the same NULLs.
   */
  public Vector unscaled() {
    Vector known = unscaled;
    if (known == null) {
      known = ScaleAlignment.lower((LongVector) digits, scale, Objects.requireNonNull(scales));
      unscaled = known;
    }
    return known;
  }

  /** Whether it holds its values at one scale, even if the rows show several. */
  public boolean isAligned() {
    return aligned;
  }

  /**
   * The unscaled values at a scale that is at least {@link #greatestScale}. Null unless they are
   * known to fit 64 bits.
   */
  public @Nullable LongVector alignedAt(int wanted) {
    if (isAllNull()) {
      return LongVector.constant(0, size()).withNulls(nulls());
    }
    if (exceptions != null || !(digits instanceof LongVector values)) {
      return null;
    }
    return aligned
        ? ScaleAlignment.raise(values, wanted - scale)
        : ScaleAlignment.raise(values, Objects.requireNonNull(scales), wanted);
  }

  /** Whether all rows are known to share one {@link #scale()}. Then none is exceptional. */
  public boolean hasOneScale() {
    return scales == null;
  }

  /** Whether every row that is not NULL is known to have this scale. */
  boolean showsOnly(int wanted) {
    return isAllNull() || (scales == null && scale == wanted);
  }

  /** Whether it has the cheapest form: one scale, and 64 bits. */
  public boolean isNarrow() {
    return scales == null && digits instanceof LongVector;
  }

  /** The scale of all rows, if the vector {@link #hasOneScale}. */
  public int scale() {
    if (scales != null) {
      throw new IllegalStateException("the rows have no common scale");
    }
    return scale;
  }

  /** A row's scale, or {@link #EXCEPTIONAL}. */
  public int scale(int row) {
    return scales == null ? scale : scales[row];
  }

  /** Each row's {@link #scale(int)}. Absent if the vector {@link #hasOneScale}. */
  public byte @Nullable [] scales() {
    return scales;
  }

  /** Each row's {@link #scale(int)}, in an array that the caller must not change. */
  public byte[] scaleOfEachRow() {
    return scales != null ? scales : repeatedScale(scale, size());
  }

  public static byte[] repeatedScale(int scale, int size) {
    byte[] scales = new byte[size];
    Arrays.fill(scales, (byte) scale);
    return scales;
  }

  /** False if no row is exceptional. If true, there may still be none. */
  public boolean mayHaveExceptions() {
    return exceptions != null;
  }

  public boolean isExceptional(int row) {
    return scales != null && scales[row] == EXCEPTIONAL;
  }

  /** The low 64 bits of each unscaled value. */
  public long[] low() {
    return digits instanceof Int128Vector wide ? wide.low() : ((LongVector) unscaled()).values();
  }

  /** The high 64 bits of each unscaled value. Absent if all are known to fit the low ones. */
  public long @Nullable [] high() {
    return digits instanceof Int128Vector wide ? wide.high() : null;
  }

  /** The high 64 bits of a row's unscaled value. */
  public long high(int row) {
    return digits instanceof Int128Vector wide ? wide.high()[row] : low(row) >> 63;
  }

  /** The low 64 bits of a row's unscaled value. */
  public long low(int row) {
    return digits instanceof Int128Vector wide
        ? wide.low()[row]
        : ((LongVector) unscaled()).get(row);
  }

  /** Whether a row is neither NaN nor an infinity. */
  public boolean isFinite(int row) {
    return !isExceptional(row) || exception(row) instanceof Value.Exact;
  }

  /** A row that {@link #isFinite}, whether or not it is NULL. */
  public BigDecimal decimal(int row) {
    if (isExceptional(row)) {
      return ((Value.Exact) exception(row)).value();
    }
    return unscaled instanceof Int128Vector wide && wide.high()[row] != wide.low()[row] >> 63
        ? new BigDecimal(wide.unscaled(row), scale(row))
        : BigDecimal.valueOf(low(row), scale(row));
  }

  /**
   * A row, whether or not it is NULL: a {@link Value.Exact}, or a {@link Value.Real} for NaN and
   * the infinities.
   */
  public Value number(int row) {
    return isExceptional(row) ? exception(row) : new Value.Exact(decimal(row));
  }

  /** The exceptional rows that are not NULL, in their order, as text. */
  public TextVector exceptionTexts() {
    TextVectorBuilder texts = new TextVectorBuilder(0);
    for (int row = 0; exceptions != null && row < size(); row++) {
      if (isExceptional(row) && !isNull(row)) {
        texts.append(formatException(exception(row)));
      }
    }
    return texts.build();
  }

  /** The places that a row shows, also if it is exceptional. NaN and the infinities show none. */
  public int places(int row) {
    if (!isExceptional(row)) {
      return scale(row);
    }
    return exception(row) instanceof Value.Exact(BigDecimal exact) ? exact.scale() : 0;
  }

  /** The {@link #places} of the rows that are not NULL. */
  public ScaleRange scaleRange() {
    if (scales == null) {
      boolean[] nulls = nulls();
      return size() == 0 || (nulls != null && NullMasks.areAll(nulls, size()))
          ? ScaleRange.EMPTY
          : new ScaleRange(scale, scale);
    }
    int fewest = ScaleRange.EMPTY.fewest();
    int most = 0;
    if (exceptions == null && nulls() == null) {
      for (int row = 0, size = size(); row < size; row++) {
        fewest = Math.min(fewest, scales[row]);
        most = Math.max(most, scales[row]);
      }
      return new ScaleRange(fewest, most);
    }
    for (int row = 0; row < size(); row++) {
      if (!isNull(row)) {
        fewest = Math.min(fewest, places(row));
        most = Math.max(most, places(row));
      }
    }
    return new ScaleRange(fewest, most);
  }

  /**
   * The unscaled values that the rows have at one scale, as {@link #unscaled} gives them. Empty if
   * a row that is not NULL would lose digits or need more than 128 bits, or is not finite.
   */
  public Optional<Vector> unscaledAt(int wanted) {
    if (scales == null && scale == wanted) {
      return Optional.of(digits);
    }
    long[] high = new long[size()];
    long[] low = new long[size()];
    UnscaledRegister value = new UnscaledRegister();
    for (int row = 0; row < low.length; row++) {
      if (!isNull(row)) {
        if (!loadAt(row, wanted, value)) {
          return Optional.empty();
        }
        high[row] = value.high();
        low[row] = value.low();
      }
    }
    return Optional.of(new Int128Vector(high, low, nulls(), low.length).narrow());
  }

  /** Loads a row's unscaled value at a scale. False if it has none that fits the register. */
  public boolean loadAt(int row, int wanted, UnscaledRegister into) {
    if (!isExceptional(row)) {
      return into.load(this, row).tryShift(wanted - scale(row));
    }
    if (!isFinite(row)) {
      return false;
    }
    BigDecimal scaled = decimal(row).setScale(wanted, RoundingMode.DOWN);
    BigInteger digits = scaled.unscaledValue();
    into.load(digits.shiftRight(Long.SIZE).longValue(), digits.longValue());
    return digits.bitLength() < 2 * Long.SIZE && scaled.compareTo(decimal(row)) == 0;
  }

  /** Whether no unscaled value has more digits than this. NaN and the infinities have none. */
  public boolean hasAtMostDigits(int digits) {
    if (isNarrow() && digits > UnscaledRegister.LONG_DIGITS) {
      return true;
    }
    BigInteger beyond = BigInteger.TEN.pow(Math.min(digits, DataType.MAX_PRECISION));
    long high = digits > DataType.MAX_PRECISION ? -1 : beyond.shiftRight(Long.SIZE).longValue();
    long low = beyond.longValue();
    UnscaledRegister value = new UnscaledRegister();
    for (int row = 0; row < size(); row++) {
      boolean fits =
          isExceptional(row)
              ? !isFinite(row) || decimal(row).precision() <= digits
              : value.load(this, row).isBelow(high, low);
      if (!fits && !isNull(row)) {
        return false;
      }
    }
    return true;
  }

  /**
   * The longs that a row counts for: enough for its unscaled value, and one for every 19 places. It
   * depends on the value alone, and not on the form of its vector.
   */
  public int words(int row) {
    int forDigits;
    if (!isExceptional(row)) {
      forDigits = high(row) == low(row) >> 63 ? 1 : 2;
    } else {
      forDigits = isFinite(row) ? decimal(row).unscaledValue().bitLength() / Long.SIZE + 1 : 1;
    }
    return Math.max(forDigits, Math.ceilDiv(places(row), PLACES_PER_WORD));
  }

  /** An upper bound on the {@link #words} of any row. */
  public int wordsBound() {
    if (hasOneWordPerRow()) {
      return 1;
    }
    int most = Math.max(high() == null ? 1 : 2, Math.ceilDiv(scale, PLACES_PER_WORD));
    if (exceptions == null) {
      return Math.max(most, Math.ceilDiv(greatestScale(), PLACES_PER_WORD));
    }
    for (int row = 0; row < size(); row++) {
      most = Math.max(most, words(row));
    }
    return most;
  }

  private boolean hasOneWordPerRow() {
    return exceptions == null && digits instanceof LongVector && greatestScale() <= PLACES_PER_WORD;
  }

  /** No row, even a NULL, has a greater {@link #scale(int)}. */
  public int greatestScale() {
    if (aligned || scales == null) {
      return scale;
    }
    int most = 0;
    for (int row = 0, size = size(); row < size; row++) {
      most = Math.max(most, scales[row]);
    }
    return most;
  }

  /** Whether each row that is not NULL is known to weigh just its type's width. */
  boolean weighsWidth(DataType type) {
    return (aligned && hasOneWordPerRow()) || ((NumericType) type).isFixedWidth();
  }

  @Override
  public long weight(DataType type) {
    if (weighsWidth(type)) {
      return super.weight(type);
    }
    if (hasOneWordPerRow()) {
      return (long) (size() - nullCount()) * Long.BYTES;
    }
    if (exceptions == null && greatestScale() <= 2 * PLACES_PER_WORD) {
      return Long.BYTES * ((long) size() - nullCount() + rowsOfTwoWords());
    }
    long words = 0;
    for (int row = 0; row < size(); row++) {
      words += isNull(row) ? 0 : words(row);
    }
    return words * Long.BYTES;
  }

  /** Quotients have one word or two, which no branch could predict. */
  private int rowsOfTwoWords() {
    long[] high = high();
    long[] low = high == null ? null : low();
    int count = 0;
    for (int row = 0, size = size(); row < size; row++) {
      long excess = (high == null || low == null) ? 0 : high[row] ^ (low[row] >> 63);
      int second = (int) ((excess | -excess | (PLACES_PER_WORD - scale(row))) >>> 63);
      count += second & ((isNull(row) ? 1 : 0) - 1);
    }
    return count;
  }

  /** The bytes of a row beyond those that every row takes in the arrays. */
  int exceptionBytes(int row) {
    return isExceptional(row) && !isNull(row) ? words(row) * Long.BYTES : 0;
  }

  @Override
  public NumericVector withNulls(boolean @Nullable [] replacement) {
    return with(digits.withNulls(replacement));
  }

  private NumericVector with(Vector sameDigits) {
    return new NumericVector(sameDigits, aligned, scale, scales, exceptions);
  }

  @Override
  public NumericVector gather(int[] rows, int count) {
    return gather(rows, count, arena());
  }

  @Override
  public NumericVector gather(int[] rows, int count, VectorArena into) {
    Vector gathered = digits.gather(rows, count, into);
    if (scales == null) {
      return of(gathered, scale);
    }
    byte[] theirScales = new byte[count];
    for (int i = 0; i < count; i++) {
      theirScales[i] = scales[rows[i]];
    }
    if (aligned) {
      return ofAligned((LongVector) gathered, scale, theirScales);
    }
    @Nullable Value[] theirExceptions = null;
    if (exceptions != null) {
      theirExceptions = new Value[count];
      for (int i = 0; i < count; i++) {
        theirExceptions[i] = exceptions[rows[i]];
      }
    }
    return simplest(gathered, theirScales, theirExceptions);
  }

  @Override
  public NumericVector slice(int from, int to) {
    Vector sliced = digits.slice(from, to);
    if (scales == null) {
      return of(sliced, scale);
    }
    byte[] theirScales = Arrays.copyOfRange(scales, from, to);
    return aligned
        ? ofAligned((LongVector) sliced, scale, theirScales)
        : simplest(
            sliced,
            theirScales,
            exceptions == null ? null : Arrays.copyOfRange(exceptions, from, to));
  }

  @Override
  public NumericVector drawingFrom(VectorArena other) {
    return with(digits.drawingFrom(other));
  }

  @Override
  public NumericVector head(int count) {
    return with(digits.head(count));
  }

  @Override
  public NumericVector repeat(int row, int count) {
    if (isExceptional(row)) {
      int[] rows = new int[count];
      Arrays.fill(rows, row);
      return gather(rows, count);
    }
    return of(unscaled().repeat(row, count), scale(row));
  }

  @Override
  public NumericVector compact() {
    NumericVector rows = scales == null ? this : slice(0, size());
    return rows.with(rows.digits.compact());
  }

  @Override
  public long retainedBytes() {
    long bytes =
        digits.retainedBytes()
            + (scales == null ? 0 : scales.length + (aligned ? (long) Long.BYTES * size() : 0));
    for (int i = 0; exceptions != null && i < exceptions.length; i++) {
      bytes += Integer.BYTES + heapBytes(exceptions[i]);
    }
    return bytes;
  }

  @Override
  Value presentValue(int row, DataType type) {
    return number(row);
  }

  @Override
  Vector blank(int count) {
    return of(LongVector.constant(0, count), scale);
  }

  /** The heap of an exceptional row's objects. */
  public static long heapBytes(@Nullable Value exception) {
    if (exception == null || exception instanceof Value.Null) {
      return 0;
    }
    return exception instanceof Value.Exact(BigDecimal exact)
        ? 112L + exact.unscaledValue().bitLength() / Byte.SIZE
        : 24;
  }

  /** Drops the scales if the rows that are not NULL agree, and the exceptions if none is used. */
  static NumericVector simplest(
      Vector unscaled, byte[] scales, @Nullable Value @Nullable [] exceptions) {
    int common = ScaleAlignment.commonScale(scales, unscaled.nulls(), unscaled.size());
    if (common >= 0) {
      return of(unscaled, common);
    }
    int signs = 0;
    for (int i = 0; exceptions != null && i < unscaled.size(); i++) {
      signs |= scales[i];
    }
    return new NumericVector(unscaled, 0, scales, signs < 0 ? exceptions : null);
  }

  private Value exception(int row) {
    return Objects.requireNonNull(Objects.requireNonNull(exceptions)[row]);
  }
}
