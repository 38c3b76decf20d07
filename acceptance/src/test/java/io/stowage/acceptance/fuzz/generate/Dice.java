package io.stowage.acceptance.fuzz.generate;

import io.stowage.model.type.Direction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Every random choice of one seed. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Both ends included. */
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

  /** Up to so many of the items, in any order. */
  public <T> List<T> some(List<T> items, int count) {
    return List.copyOf(shuffled(items).subList(0, Math.min(count, items.size())));
  }

  /** Mostly ascending, so that orders often fit and sometimes nearly do. */
  Direction direction() {
    return percent(70) ? Direction.ASC : new Direction(percent(60), percent(50));
  }
}
