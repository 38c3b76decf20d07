package io.stowage.bench.reference;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Describes how an answer differs from the reference, for whoever has to find the cause. */
public record AnswerDifference(String description) {
  private static final int ROWS_SHOWN = 5;

  /** The rows of each side that found no partner on the other, if there are any. */
  static Optional<AnswerDifference> of(
      List<? extends List<?>> missing, List<? extends List<?>> unexpected) {
    if (missing.isEmpty() && unexpected.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new AnswerDifference(
            "%s missing and %s unexpected rows".formatted(missing.size(), unexpected.size())
                + sample("missing   ", missing)
                + sample("unexpected", unexpected)));
  }

  AnswerDifference in(String context) {
    return new AnswerDifference(context + ": " + description);
  }

  private static String sample(String label, List<? extends List<?>> rows) {
    return rows.stream()
        .limit(ROWS_SHOWN)
        .map(row -> "\n  " + label + " " + row)
        .collect(Collectors.joining());
  }

  @Override
  public String toString() {
    return description;
  }
}
