package io.stowage.bench.runner;

import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** A benchmark's results as one line of {@code name=value}, for people and scripts alike. */
public final class NamedFigures {
  private static final MathContext SHOWN_DIGITS = new MathContext(3);

  private final Map<String, Double> values = new LinkedHashMap<>();

  /** Figures are printed in the order in which they were added, so add the main one first. */
  public NamedFigures add(String name, double value) {
    values.put(name, value);
    return this;
  }

  public NamedFigures addAll(NamedFigures others) {
    values.putAll(others.values);
    return this;
  }

  @JsonValue
  public Map<String, Double> values() {
    return values;
  }

  @Override
  public String toString() {
    return values.entrySet().stream()
        .map(figure -> figure.getKey() + "=" + format(figure.getValue()))
        .collect(Collectors.joining(" "));
  }

  /** Keeps three significant digits, and all digits before the point. */
  private static String format(double value) {
    if (!Double.isFinite(value)) {
      return "-";
    }
    return Math.abs(value) >= 100
        ? Long.toString(Math.round(value))
        : new BigDecimal(value, SHOWN_DIGITS).stripTrailingZeros().toPlainString();
  }
}
