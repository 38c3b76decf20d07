package io.stowage.coordinator.layouts;

import com.google.common.base.Ascii;
import io.stowage.model.table.Table;
import io.stowage.optimizer.advice.LayoutProposal;
import java.util.Collection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Names the second layouts that the system proposes. */
public final class SecondLayoutNameGenerator {
  /** Leaves room for a number within the 63 characters of an identifier. */
  private static final int LONGEST = 56;

  private SecondLayoutNameGenerator() {}

  /**
   * A name such as {@code auto_barcode} or {@code auto_with_parcels_vehicle}, with a number after
   * it if that is taken. It needs no quotes.
   */
  public static String choose(
      String prefix, Table table, LayoutProposal layout, Collection<String> taken) {
    String keys =
        Stream.concat(
                layout.join().map(join -> "with_" + join.partner()).stream(),
                layout.keys().stream().map(key -> table.fields().get(key).name()))
            .map(word -> word.replaceAll("[^A-Za-z0-9]", "_"))
            .collect(Collectors.joining("_"));
    String name = Ascii.truncate(prefix + "_" + Ascii.toLowerCase(keys), LONGEST, "");
    return IntStream.iterate(1, number -> number + 1)
        .mapToObj(number -> number == 1 ? name : name + "_" + number)
        .filter(candidate -> !taken.contains(candidate))
        .findFirst()
        .orElseThrow();
  }
}
