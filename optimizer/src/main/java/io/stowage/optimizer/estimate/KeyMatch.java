package io.stowage.optimizer.estimate;

/** Gathers a join's keys, one by one, into a guess at the share of all pairs of rows that match. */
public final class KeyMatch {
  private double widestKey = 1;
  private double leftCombinations = 1;
  private double rightCombinations = 1;

  public void add(double leftDistinct, double rightDistinct) {
    widestKey = Math.max(widestKey, Math.max(leftDistinct, rightDistinct));
    leftCombinations *= leftDistinct;
    rightCombinations *= rightDistinct;
  }

  /**
   * The columns of a compound key are not independent: lines refer only to the (part, supplier)
   * pairs that exist. So the side with fewer combinations is taken to list them all.
   */
  public double share(double leftRows, double rightRows) {
    double combinations =
        Math.min(Math.min(leftCombinations, leftRows), Math.min(rightCombinations, rightRows));
    return 1 / Math.max(widestKey, combinations);
  }
}
