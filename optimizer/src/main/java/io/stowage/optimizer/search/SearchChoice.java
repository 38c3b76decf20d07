package io.stowage.optimizer.search;

import java.util.List;

/**
 * Which alternative won a goal, by its position among those that the rules list. It holds no part
 * of any plan.
 *
 * @param source the position of the memo expression that the alternative implements, or else {@link
 *     #ENFORCER} or {@link #TRANSFORMED}
 * @param below the choices for the goals within the alternative, from left to right
 */
public record SearchChoice(int source, int position, List<SearchChoice> below) {
  static final int ENFORCER = -1;
  static final int TRANSFORMED = -2;

  int size() {
    return 1 + below.stream().mapToInt(SearchChoice::size).sum();
  }
}
