package io.stowage.cli.node;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An amount of memory, written as {@code 512m} or {@code 2g}. */
public record MemorySize(long megabytes) {
  private static final Pattern FORM = Pattern.compile("(\\d{1,7}(?:\\.\\d{1,3})?)([mg])(?:i?b)?");

  public static MemorySize parse(String text) {
    Matcher form = FORM.matcher(text.toLowerCase(Locale.ROOT));
    if (!form.matches()) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" is not a size; write it as 512m or 2g".formatted(text));
    }
    return new MemorySize(
        (long) (Double.parseDouble(form.group(1)) * (form.group(2).equals("g") ? 1024 : 1)));
  }

  public long bytes() {
    return megabytes << 20;
  }

  @Override
  public String toString() {
    return megabytes + "m";
  }
}
