package io.stowage.gateway.login;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The numbers of the tokens that have been logged out. Tokens are numbered as they are issued, so
 * once a user has too many, the oldest stands for all of hers before it too.
 */
final class RevokedTokens {
  private static final int MOST_PER_USER = 1000;

  private final Map<String, NavigableSet<Long>> byUser = new HashMap<>();

  synchronized void add(String user, long number) {
    NavigableSet<Long> numbers = byUser.computeIfAbsent(user, _ -> new TreeSet<>());
    numbers.add(number);
    if (numbers.size() > MOST_PER_USER) {
      numbers.removeFirst();
    }
  }

  synchronized boolean contains(String user, long number) {
    NavigableSet<Long> numbers = byUser.getOrDefault(user, Collections.emptyNavigableSet());
    return numbers.contains(number)
        || (numbers.size() == MOST_PER_USER && number < numbers.first());
  }
}
