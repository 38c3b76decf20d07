package io.stowage.model.plan;

import java.util.List;

/** One of a join's two inputs. */
public enum JoinSide {
  LEFT,
  RIGHT;

  public JoinSide other() {
    return this == LEFT ? RIGHT : LEFT;
  }

  /** This side's member of a pair, such as a join's inputs. */
  public <T> T of(List<T> pair) {
    return pair.get(this == LEFT ? 0 : 1);
  }

  /** A pair with {@code mine} on this side. */
  public <T> List<T> pair(T mine, T others) {
    return this == LEFT ? List.of(mine, others) : List.of(others, mine);
  }
}
