package io.stowage.optimizer.estimate;

/**
 * Estimates the share of all pairs of rows that match in a join's keys. Keys are added one at a
 * time.
 */
public final class JoinKeySelectivity {
  private double widestKey = 1;
  private double leftCombinations = 1;
  private double rightCombinations = 1;

  public void add(double leftDistinct, double rightDistinct) {
    widestKey = Math.max(widestKey, Math.max(leftDistinct, rightDistinct));
    leftCombinations *= leftDistinct;
    rightCombinations *= rightDistinct;
  }

  /**
   * The columns of a compound key are not independent: order lines refer only to (part, supplier)
   * pairs that exist. So the side with fewer combinations is assumed to contain all that occur,
   * unless the other has rows enough for every combination of its values.
   */
  public double share(double leftRows, double rightRows) {
    double combinations =
        Math.min(Math.min(leftCombinations, leftRows), Math.min(rightCombinations, rightRows));
    double complete =
        Math.max(
            leftCombinations <= leftRows ? leftCombinations : 1,
            rightCombinations <= rightRows ? rightCombinations : 1);
    return 1 / Math.max(widestKey, Math.max(combinations, complete));
  }
}
