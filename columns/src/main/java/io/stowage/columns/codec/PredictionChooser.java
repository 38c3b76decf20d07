package io.stowage.columns.codec;

import io.stowage.columns.vector.Vector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which columns are predicted from which, by encoding a sample of their rows. No column is
 * both predicted and a source, so reading one column never needs more than one other.
 */
public final class PredictionChooser {
  private static final int FEWEST_ROWS = 256;
  private static final int LARGEST_SAMPLE = 2048;

  /** A column's sources are sought among the first two columns, and this many on each side. */
  private static final int REACH = 5;

  /** A prediction must save one byte in this many. */
  private static final int LEAST_SAVING = 8;

  private PredictionChooser() {}

  private record Candidate(int target, Prediction prediction, int savedBytes) {}

  /**
   * Returns each column's prediction.
   *
   * @param page the first of the rows that the choice is for
   * @param sampleRows how many of them it is worth trying
   */
  public static List<Optional<Prediction>> choose(List<Vector> page, int sampleRows) {
    List<Optional<Prediction>> chosen =
        new ArrayList<>(Collections.nCopies(page.size(), Optional.empty()));
    if (sampleRows < FEWEST_ROWS) {
      return chosen;
    }
    List<Vector> sample =
        page.stream().map(column -> column.head(Math.min(sampleRows, LARGEST_SAMPLE))).toList();
    List<Candidate> candidates = new ArrayList<>();
    for (int target = 0; target < sample.size(); target++) {
      if (Predictor.suits(sample.get(target))) {
        addCandidates(sample, target, candidates);
      }
    }
    candidates.sort(Comparator.comparingInt(Candidate::savedBytes).reversed());
    boolean[] isSource = new boolean[page.size()];
    for (Candidate candidate : candidates) {
      int source = candidate.prediction().source();
      if (!isSource[candidate.target()]
          && chosen.get(candidate.target()).isEmpty()
          && chosen.get(source).isEmpty()) {
        chosen.set(candidate.target(), Optional.of(candidate.prediction()));
        isSource[source] = true;
      }
    }
    return chosen;
  }

  private static void addCandidates(List<Vector> sample, int target, List<Candidate> candidates) {
    Vector column = sample.get(target);
    int alone = sizeOf(column, null);
    if (Byte.SIZE * alone < column.size()) {
      return;
    }
    for (int source = 0; source < Math.min(sample.size(), target + REACH + 1); source++) {
      if (source == target
          || (source >= 2 && source < target - REACH)
          || !Predictor.suits(sample.get(source))) {
        continue;
      }
      for (Prediction.Method method : Prediction.Method.values()) {
        Prediction prediction = new Prediction(source, method);
        int saved = alone - sizeOf(column, prediction.from(sample.get(source)));
        if (saved * LEAST_SAVING > alone) {
          candidates.add(new Candidate(target, prediction, saved));
        }
      }
    }
  }

  private static int sizeOf(Vector column, @Nullable Predictor predictor) {
    try (PageOutput out = PageOutput.acquire(CodingLevel.STANDARD)) {
      out.scratch().recycle();
      PageCodec.write(PageValues.unfilled(column, out.scratch()), predictor, out);
      return out.position();
    }
  }
}
