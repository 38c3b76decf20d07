package io.stowage.columns.function;

import io.stowage.columns.text.LikePattern;
import io.stowage.columns.text.NumberFormatter;
import io.stowage.columns.text.RegexMatcher;
import io.stowage.columns.text.Utf8Slice;
import io.stowage.columns.time.IntervalFormatter;
import io.stowage.columns.time.TimestampFormatter;
import io.stowage.columns.time.TimestampParser;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Kernels whose second argument is a pattern. It is compiled again only when it changes. */
final class PatternMatchKernels {
  private PatternMatchKernels() {}

  static ScalarKernel like() {
    CompiledPatternCache<LikePattern> patterns = new CompiledPatternCache<>(2, LikePattern::new);
    ScalarKernel rowByRow =
        TextKernels.returningLong(
            (in, row) -> patterns.at(in, row).matches(in.text(0, row)) ? 1 : 0);
    return in ->
        in.texts(1).entries().count() == 1 && in.texts(2).entries().count() == 1
            ? patterns.at(in, 0).matchAll(in.texts(0))
            : rowByRow.apply(in);
  }

  static ScalarKernel regexLike() {
    CompiledPatternCache<RegexMatcher> patterns = new CompiledPatternCache<>(2, RegexMatcher::new);
    return TextKernels.returningLong(
        (in, row) -> patterns.at(in, row).isFoundIn(in.text(0, row)) ? 1 : 0);
  }

  static ScalarKernel regexReplace() {
    CompiledPatternCache<RegexMatcher> patterns = new CompiledPatternCache<>(3, RegexMatcher::new);
    return TextKernels.writingText(
        (in, row, out) -> patterns.at(in, row).replace(in.text(0, row), in.text(2, row), out));
  }

  static ScalarKernel regexGroup() {
    CompiledPatternCache<RegexMatcher> patterns = new CompiledPatternCache<>(2, RegexMatcher::new);
    return in -> {
      TextVectorBuilder out = new TextVectorBuilder(in.rows());
      for (int row = 0; row < in.rows(); row++) {
        Utf8Slice group = patterns.at(in, row).group(in.text(0, row), in.longs(3)[row]);
        if (group == null) {
          out.appendNull();
        } else {
          group.writeTo(out);
          out.endRow();
        }
      }
      return out.build();
    };
  }

  static ScalarKernel regexSplit() {
    CompiledPatternCache<RegexMatcher> patterns = new CompiledPatternCache<>(2, RegexMatcher::new);
    return ArrayFunctions.writingArray(
        (in, row, out) -> patterns.at(in, row).split(in.text(0, row), out));
  }

  static ScalarKernel regexMatches() {
    CompiledPatternCache<RegexMatcher> patterns = new CompiledPatternCache<>(2, RegexMatcher::new);
    return ArrayFunctions.writingArray(
        (in, row, out) -> patterns.at(in, row).collectMatches(in.text(0, row), out));
  }

  static ScalarKernel toChar() {
    CompiledPatternCache<TimestampFormatter> patterns =
        new CompiledPatternCache<>(1, (text, _) -> new TimestampFormatter(text));
    return TextKernels.returningText(
        (in, row) ->
            Utf8Slice.of(
                patterns
                    .at(in, row)
                    .format(in.longs(0)[row], in.count() > 2 ? in.longs(2)[row] : 0)));
  }

  static ScalarKernel formatNumber(DataType type) {
    CompiledPatternCache<NumberFormatter> patterns =
        new CompiledPatternCache<>(1, (text, _) -> new NumberFormatter(text));
    int precision = type.equals(DataType.REAL) ? 6 : 15;
    return TextKernels.returningText(
        (in, row) -> {
          Value number = in.vector(0).value(row, type);
          return Utf8Slice.of(
              number instanceof Value.Exact(BigDecimal exact)
                  ? patterns.at(in, row).format(exact)
                  : patterns.at(in, row).format(((Value.Real) number).value(), precision));
        });
  }

  static ScalarKernel formatInterval() {
    CompiledPatternCache<IntervalFormatter> patterns =
        new CompiledPatternCache<>(1, (text, _) -> new IntervalFormatter(text));
    return TextKernels.returningText(
        (in, row) ->
            Utf8Slice.of(
                patterns
                    .at(in, row)
                    .format(Interval.of(in.vector(0).value(row, DataType.INTERVAL)))));
  }

  static ScalarKernel parseTimestamp() {
    CompiledPatternCache<TimestampParser> patterns =
        new CompiledPatternCache<>(1, (text, _) -> new TimestampParser(text));
    return in -> {
      Optional<SqlTimeZone> zone =
          in.count() > 2 ? Optional.of(SqlTimeZone.named(in.string(2, 0))) : Optional.empty();
      TimestampParser parser = patterns.at(in, 0);
      return LongVector.generate(
          in.rows(),
          row -> {
            long local = parser.parse(in.string(0, row));
            if (zone.isEmpty()) {
              return local;
            }
            OptionalLong offset = parser.offset();
            return offset.isPresent() ? local - offset.getAsLong() : zone.get().fromLocal(local);
          });
    };
  }

  /**
   * Caches the last compiled pattern. It recognizes the pattern by its entry, so a constant
   * pattern's bytes are never compared again.
   */
  private static final class CompiledPatternCache<T> {
    private final int optionsArgument;
    private final BiFunction<String, String, T> compiler;
    private final LastSeenText pattern = new LastSeenText();
    private final LastSeenText options = new LastSeenText();
    private @Nullable T compiled;

    CompiledPatternCache(int optionsArgument, BiFunction<String, String, T> compiler) {
      this.optionsArgument = optionsArgument;
      this.compiler = compiler;
    }

    T at(KernelArguments in, int row) {
      boolean samePattern = pattern.isUnchangedAt(in.texts(1), row);
      boolean sameOptions = options.isUnchangedAt(in.texts(optionsArgument), row);
      if (!samePattern || !sameOptions || compiled == null) {
        // If compiling fails, the pattern before must not stand in for this one.
        compiled = null;
        RowSizeAndCancellationGuard.checkCancelled();
        compiled = compiler.apply(pattern.text, options.text);
      }
      return compiled;
    }
  }

  private static final class LastSeenText {
    private @Nullable TextEntryBuffer entries;
    private int entry;
    String text = "";

    /** Remembers this row's text, and returns whether it equals the previous one. */
    boolean isUnchangedAt(TextVector vector, int row) {
      if (vector.entries() == entries && vector.entry(row) == entry) {
        return true;
      }
      String before = text;
      entries = vector.entries();
      entry = vector.entry(row);
      text = vector.string(row);
      return text.equals(before);
    }
  }
}
