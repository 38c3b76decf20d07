package io.stowage.acceptance.fuzz.generate;

import io.stowage.model.type.SortDirection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The source of every random choice of one seed. */
public final class SeededRandom {
  private final SplittableRandom random;

  public SeededRandom(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns a number from {@code least} to {@code most}, both included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  public boolean percent(int chance) {
    return random.nextInt(100) < chance;
  }

  public <T> T among(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  public String oneOf(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  public <T> List<T> shuffled(List<T> items) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  /** Returns up to {@code count} of the items, in random order. */
  public <T> List<T> some(List<T> items, int count) {
    return List.copyOf(shuffled(items).subList(0, Math.min(count, items.size())));
  }

  /**
   * Returns a sort direction. It is mostly ascending, so that a required order often matches the
   * stored one, and sometimes nearly does.
   */
  SortDirection direction() {
    return percent(70) ? SortDirection.ASC : new SortDirection(percent(60), percent(50));
  }
}
