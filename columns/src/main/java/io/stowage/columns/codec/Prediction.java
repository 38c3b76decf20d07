package io.stowage.columns.codec;

import io.stowage.columns.vector.Vector;
import java.util.Optional;

/**
 * Says that a column's numbers are stored as what is left of them once another column is known.
 *
 * @param source the position of the other column, which is not predicted itself
 */
public record Prediction(int source, Method method) {
  /** How the other column's value in a row predicts that row. */
  public enum Method {
    /** The value lies near the other one, as the day of arrival lies near that of departure. */
    DIFFERENCE,

    /**
     * The value lies near the last one that had the same other value. So a lane's distance is
     * stored once in a page, and a shipment's times as steps from its first.
     */
    LAST_OF_KEY
  }

  /** A number that stands for a prediction, or for none. Files hold it. */
  public static int toNumber(Optional<Prediction> prediction) {
    return prediction
        .map(each -> 1 + 2 * each.source + (each.method == Method.DIFFERENCE ? 0 : 1))
        .orElse(0);
  }

  public static Optional<Prediction> fromNumber(int number) {
    return number == 0
        ? Optional.empty()
        : Optional.of(
            new Prediction(
                (number - 1) / 2, number % 2 == 1 ? Method.DIFFERENCE : Method.LAST_OF_KEY));
  }

  /** The predictor of one page, from the source's page of the same rows. */
  public Predictor from(Vector sourcePage) {
    return new Predictor(method, sourcePage);
  }
}
