package io.stowage.columns.function;

import io.stowage.columns.text.LikePattern;
import io.stowage.columns.text.Regex;
import io.stowage.columns.text.Utf8;
import io.stowage.columns.time.TimePattern;
import io.stowage.columns.vector.TextBuilder;
import io.stowage.columns.vector.TextEntries;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.limit.WorkLimits;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Kernels whose second argument is a pattern. It is compiled again only when it changes. */
final class PatternKernels {
  private PatternKernels() {}

  static Kernel like() {
    LastPattern<LikePattern> patterns = new LastPattern<>(2, LikePattern::new);
    Kernel rowByRow =
        TextKernels.counting((in, row) -> patterns.at(in, row).matches(in.text(0, row)) ? 1 : 0);
    return in ->
        in.texts(1).entries().count() == 1 && in.texts(2).entries().count() == 1
            ? patterns.at(in, 0).matchAll(in.texts(0))
            : rowByRow.apply(in);
  }

  static Kernel regexLike() {
    LastPattern<Regex> patterns = new LastPattern<>(2, Regex::new);
    return TextKernels.counting(
        (in, row) -> patterns.at(in, row).isFoundIn(in.texts(0).string(row)) ? 1 : 0);
  }

  static Kernel regexReplace() {
    LastPattern<Regex> patterns = new LastPattern<>(3, Regex::new);
    return TextKernels.writing(
        (in, row, out) ->
            patterns.at(in, row).replace(in.texts(0).string(row), in.texts(2).string(row), out));
  }

  static Kernel regexGroup() {
    LastPattern<Regex> patterns = new LastPattern<>(2, Regex::new);
    return in -> {
      TextBuilder out = new TextBuilder(in.rows());
      for (int row = 0; row < in.rows(); row++) {
        patterns
            .at(in, row)
            .group(in.texts(0).string(row), in.longs(3)[row])
            .ifPresentOrElse(out::append, out::appendNull);
      }
      return out.build();
    };
  }

  static Kernel toChar() {
    LastPattern<TimePattern> patterns = new LastPattern<>(1, (text, _) -> new TimePattern(text));
    return TextKernels.giving((in, row) -> Utf8.of(patterns.at(in, row).format(in.longs(0)[row])));
  }

  /**
   * Caches the last compiled pattern. It recognizes the pattern by its entry, so a constant
   * pattern's bytes are never compared again.
   */
  private static final class LastPattern<T> {
    private final int optionsArgument;
    private final BiFunction<String, String, T> compiler;
    private final LastText pattern = new LastText();
    private final LastText options = new LastText();
    private @Nullable T compiled;

    LastPattern(int optionsArgument, BiFunction<String, String, T> compiler) {
      this.optionsArgument = optionsArgument;
      this.compiler = compiler;
    }

    T at(Arguments in, int row) {
      boolean samePattern = pattern.stays(in.texts(1), row);
      boolean sameOptions = options.stays(in.texts(optionsArgument), row);
      if (!samePattern || !sameOptions || compiled == null) {
        // If compiling fails, the pattern before must not stand in for this one.
        compiled = null;
        WorkLimits.checkCancelled();
        compiled = compiler.apply(pattern.text, options.text);
      }
      return compiled;
    }
  }

  private static final class LastText {
    private @Nullable TextEntries entries;
    private int entry;
    String text = "";

    /** Remembers this row's text, and returns whether it equals the previous one. */
    boolean stays(TextVector vector, int row) {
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
