package io.stowage.acceptance.sqlfuzz.choice;

import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Simplifies the choices behind a failing input, for as long as it gets smaller and still fails.
 */
public record FailureShrinker<T>(
    Function<RecordedChoices, T> generator, ToIntFunction<T> size, Predicate<T> fails) {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(30);

  private record GeneratedInput<T>(T input, ChoiceTree choices) {}

  public T shrink(ChoiceTree original) {
    GeneratedInput<T> smallest = generate(original);
    Set<T> tried = new HashSet<>();
    long start = System.nanoTime();
    while (true) {
      int limit = size.applyAsInt(smallest.input());
      Optional<GeneratedInput<T>> smaller =
          smallest
              .choices()
              .simplifications()
              .takeWhile(_ -> System.nanoTime() - start < TIME_LIMIT.toNanos())
              .map(this::generate)
              .filter(candidate -> size.applyAsInt(candidate.input()) < limit)
              .filter(candidate -> tried.add(candidate.input()))
              .filter(candidate -> fails.test(candidate.input()))
              .findFirst();
      if (smaller.isEmpty()) {
        return smallest.input();
      }
      smallest = smaller.get();
    }
  }

  private GeneratedInput<T> generate(ChoiceTree tree) {
    RecordedChoices choices = RecordedChoices.replaying(tree);
    T input = generator.apply(choices);
    return new GeneratedInput<>(input, choices.recorded());
  }
}
