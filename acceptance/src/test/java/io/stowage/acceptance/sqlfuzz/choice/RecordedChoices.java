package io.stowage.acceptance.sqlfuzz.choice;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a generator's choices, at random or from a {@link ChoiceTree}, and records them. To shrink
 * a query is to run the generator again on a simpler tree. So a shrunken query keeps every rule of
 * the generator: it cannot lose the ORDER BY that its LIMIT needs, or the guard of a division.
 */
public final class RecordedChoices {
  private static final String ROOT = "root";

  private final @Nullable RandomGenerator random;
  private ChoiceTree replayed;
  private ChoiceTree recorded = newPart(ROOT);

  /** One way to generate something. An option with a weight of zero is never chosen. */
  public record WeightedOption<T>(int weight, Supplier<T> maker) {}

  private RecordedChoices(@Nullable RandomGenerator random, ChoiceTree replayed) {
    this.random = random;
    this.replayed = replayed;
  }

  public static RecordedChoices random(long seed) {
    return new RecordedChoices(new SplittableRandom(seed), ChoiceTree.simplest(ROOT));
  }

  public static RecordedChoices replaying(ChoiceTree tree) {
    return new RecordedChoices(null, tree);
  }

  public static <T> WeightedOption<T> option(int weight, Supplier<T> maker) {
    return new WeightedOption<>(weight, maker);
  }

  /**
   * Returns an independent source of random choices. It consumes two choices of this one, however
   * many it makes itself.
   */
  public RecordedChoices fork() {
    return random(((long) between(0, 1 << 30) << 31) + between(0, 1 << 30));
  }

  public ChoiceTree recorded() {
    return recorded;
  }

  /**
   * Generates a part of the query and records its choices as a subtree. The shrinker may replace
   * the part by any other with the same label.
   */
  public <T> T part(String label, Supplier<T> maker) {
    ChoiceTree outerReplayed = replayed;
    ChoiceTree outerRecorded = recorded;
    replayed =
        replayed.part(
            label, recorded.parts().stream().filter(part -> part.label().equals(label)).count());
    recorded = newPart(label);
    outerRecorded.parts().add(recorded);
    T made = maker.get();
    replayed = outerReplayed;
    recorded = outerRecorded;
    return made;
  }

  /** The first option is the simplest. It must be possible, and must not recurse for ever. */
  @SafeVarargs
  public final <T> T oneOf(WeightedOption<T>... options) {
    List<WeightedOption<T>> all = new ArrayList<>();
    for (WeightedOption<T> option : options) {
      all.add(option);
    }
    WeightedOption<T> chosen = all.get(next(all.size(), random -> weighted(all, random)));
    return (chosen.weight() > 0 ? chosen : all.getFirst()).maker().get();
  }

  public String oneOf(String... words) {
    return words[between(0, words.length - 1)];
  }

  public <T> Optional<T> maybe(int percent, String label, Supplier<T> maker) {
    return part(label, () -> percent(percent) ? Optional.of(maker.get()) : Optional.empty());
  }

  public <T> List<T> several(int least, int most, Supplier<T> maker) {
    return part(
        ChoiceTree.LIST,
        () ->
            IntStream.range(0, between(least, most))
                .mapToObj(_ -> part("element", maker))
                .toList());
  }

  public boolean percent(int chance) {
    return next(2, random -> random.nextInt(100) < chance ? 1 : 0) == 1 && chance > 0;
  }

  /** Chooses a number from {@code least} to {@code most}, both included. */
  public int between(int least, int most) {
    int count = most - least + 1;
    return least + next(count, random -> random.nextInt(count));
  }

  /**
   * Chooses by rendezvous hashing of the items' texts. So the same choice gives the same column
   * after a shrinker has taken other columns away.
   */
  public <T> T among(List<T> items) {
    int salt = between(0, 1 << 20);
    return Collections.max(
        items,
        Comparator.comparingInt(
            item ->
                Hashing.murmur3_32_fixed(salt).hashUnencodedChars(String.valueOf(item)).asInt()));
  }

  private int next(int bound, ToIntFunction<RandomGenerator> draw) {
    int position = recorded.numbers().size();
    int number;
    if (random != null) {
      number = draw.applyAsInt(random);
    } else {
      number = position < replayed.numbers().size() ? replayed.numbers().get(position) % bound : 0;
    }
    recorded.numbers().add(number);
    return number;
  }

  private static <T> int weighted(List<WeightedOption<T>> options, RandomGenerator random) {
    int left = random.nextInt(options.stream().mapToInt(WeightedOption::weight).sum());
    int index = 0;
    while (left >= options.get(index).weight()) {
      left -= options.get(index++).weight();
    }
    return index;
  }

  private static ChoiceTree newPart(String label) {
    return new ChoiceTree(label, new ArrayList<>(), new ArrayList<>());
  }
}
