package io.stowage.acceptance.sqlfuzz.choice;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Simplifies the choices behind a failing input, for as long as it gets smaller and still fails.
 */
public record Shrinker<T>(
    Function<Choices, T> generator, ToIntFunction<T> size, Predicate<T> fails) {
  private static final int MOST_TRIES = 3000;

  private record Generated<T>(T input, ChoiceTree choices) {}

  public T shrink(ChoiceTree original) {
    Generated<T> smallest = generate(original);
    Set<T> tried = new HashSet<>();
    while (true) {
      int limit = size.applyAsInt(smallest.input());
      Optional<Generated<T>> smaller =
          smallest
              .choices()
              .simplifications()
              .map(this::generate)
              .filter(candidate -> size.applyAsInt(candidate.input()) < limit)
              .filter(candidate -> tried.size() < MOST_TRIES && tried.add(candidate.input()))
              .filter(candidate -> fails.test(candidate.input()))
              .findFirst();
      if (smaller.isEmpty()) {
        return smallest.input();
      }
      smallest = smaller.get();
    }
  }

  private Generated<T> generate(ChoiceTree tree) {
    Choices choices = Choices.replaying(tree);
    T input = generator.apply(choices);
    return new Generated<>(input, choices.recorded());
  }
}
