package io.stowage.acceptance.sqlfuzz;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.generate.SqlFeature;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Collects the counts and the shrunken failures of a whole run. All threads share one instance. */
final class SqlFuzzResults {
  private static final int MOST_SYMPTOMS_SHOWN = 30;
  private static final int PROGRESS_INTERVAL = 10_000;
  private static final double MOST_REFUSED = 0.01;

  private final int mostExamples;
  private final Multiset<ComparisonVerdict> verdicts = EnumMultiset.create(ComparisonVerdict.class);
  private final Multiset<SqlFeature> features = EnumMultiset.create(SqlFeature.class);
  private final Multiset<String> transformations = TreeMultiset.create();
  private final Multiset<String> symptoms = TreeMultiset.create();
  private final Multiset<String> changes = TreeMultiset.create();
  private final List<String> failures = new ArrayList<>();
  private int withRows;
  private long characters;
  private Duration longestPlanning = Duration.ZERO;

  /** At most {@code mostExamples} queries are shrunk and printed for each symptom. */
  SqlFuzzResults(int mostExamples) {
    this.mostExamples = mostExamples;
  }

  /**
   * Counts a comparison, and returns whether its query should be shrunk and printed as an example.
   */
  synchronized boolean count(QueryComparison comparison) {
    ComparisonVerdict verdict = comparison.verdict();
    verdicts.add(verdict);
    if (verdicts.size() % PROGRESS_INTERVAL == 0) {
      System.err.println(verdicts);
    }
    if (verdict != ComparisonVerdict.DISCARDED) {
      features.addAll(comparison.query().features());
      characters += comparison.query().sql().length();
      withRows +=
          comparison.expected() instanceof QueryAnswer.Rows(List<String> rows) && !rows.isEmpty()
              ? 1
              : 0;
    }
    if (comparison.planning().compareTo(longestPlanning) > 0) {
      longestPlanning = comparison.planning();
    }
    return verdict != ComparisonVerdict.RIGHT
        && verdict != ComparisonVerdict.RIGHT_BY_ANOTHER_CHOICE
        && symptoms.add(comparison.symptom(), 1) < mostExamples
        && verdict != ComparisonVerdict.DISCARDED;
  }

  synchronized void countChange(String verb, String outcome) {
    changes.add(verb + " " + outcome);
  }

  synchronized int changes(String verb, String outcome) {
    return changes.count(verb + " " + outcome);
  }

  synchronized void countTransformations(List<String> rules) {
    transformations.addAll(rules);
  }

  /** The number of queries that were also run as a transformation rule rewrote them. */
  synchronized int transformedBy(String rule) {
    return transformations.count(rule);
  }

  synchronized void report(String example, ComparisonVerdict verdict) {
    System.out.println(example + "\n");
    if (verdict.isFailure() && verdict != ComparisonVerdict.SLOW_PLAN) {
      failures.add(example);
    }
  }

  /** The examples of wrong answers and of errors. */
  synchronized List<String> failures() {
    return List.copyOf(failures);
  }

  /** The number of queries that PostgreSQL answered without an error. */
  synchronized int judged() {
    return verdicts.size() - verdicts.count(ComparisonVerdict.DISCARDED);
  }

  synchronized int withRows() {
    return withRows;
  }

  synchronized int using(SqlFeature feature) {
    return features.count(feature);
  }

  synchronized int of(ComparisonVerdict verdict) {
    return verdicts.count(verdict);
  }

  synchronized boolean passed() {
    return failures.isEmpty()
        && verdicts.elementSet().stream().noneMatch(ComparisonVerdict::isFailure)
        && of(ComparisonVerdict.REFUSED) <= MOST_REFUSED * judged();
  }

  @Override
  public synchronized String toString() {
    List<String> lines = new ArrayList<>();
    Multisets.copyHighestCountFirst(symptoms).entrySet().stream()
        .limit(MOST_SYMPTOMS_SHOWN)
        .forEach(entry -> lines.add("%8d %.150s".formatted(entry.getCount(), entry.getElement())));
    lines.add("Changes: " + changes);
    lines.add("Queries by feature: " + features);
    lines.add("Queries by transformation: " + transformations);
    lines.add(
        "%d queries were judged, of %d characters on average; %d have rows"
            .formatted(judged(), characters / Math.max(1, judged()), withRows));
    for (ComparisonVerdict verdict : ComparisonVerdict.values()) {
      lines.add("%8d %s".formatted(of(verdict), verdict));
    }
    lines.add("The longest planning took %d ms".formatted(longestPlanning.toMillis()));
    return String.join("\n", lines);
  }
}
