package io.stowage.bench.hostile;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One random episode of hostile statements, and what it is made with.
 *
 * @param table a name for a table of its own
 * @param bytes about the most data that it may make
 */
record Attack(HostileClient client, Random random, String table, int bytes) {
  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /**
   * A size in a range, with each order of magnitude as likely as the next, but the largest most
   * often.
   */
  int size(int least, int most) {
    double share = random.nextInt(3) == 0 ? 1 : random.nextDouble();
    return (int) Math.round(least * Math.pow((double) most / least, share));
  }

  /** The items numbered from 1 to {@code count}, with a separator between them. */
  static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.rangeClosed(1, count).mapToObj(item).collect(Collectors.joining(separator));
  }
}
