package io.stowage.bench.hostile;

import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The client, random source and limits of one episode of hostile statements.
 *
 * @param table the name of a table that only this episode writes
 * @param bytes roughly the most data that the episode may create
 */
record HostileFuzzEpisode(
    HostileStatementClient client, Random random, String table, int bytes, URI console) {
  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /**
   * A random size in a range. A third of the draws give the maximum, and the rest are uniform in
   * the logarithm.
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
