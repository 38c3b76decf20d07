package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.VisibleColumn;
import java.util.List;
import java.util.Optional;

/**
 * A condition on a column, and an INTEGER expression that fails unless it holds or is NULL. Under
 * {@code k <> 1}, for example, {@code 10 / (k - 1)} is safe.
 *
 * <p>CASE, FILTER, WHERE and HAVING guard what is evaluated after them, subqueries included. AND
 * and OR guard nothing, because their operands have no order.
 *
 * @param depth of the SELECT that has the condition
 */
record ErrorGuardCondition(int depth, VisibleColumn subject, GuardedError error, int constant) {
  /** In each template the first argument is the column, and the second is the constant. */
  enum GuardedError {
    DIVISION("%s <> %d", "%s = %d", "(10 / (%s - %d))"),
    REMAINDER("%s > %d", "%s <= %d", "(7 %% (%s - %d))"),
    ROOT("%s >= %d", "%s < %d", "CAST(floor(sqrt(%s - %d)) AS integer)"),
    OVERFLOW("%s <= %d", "%s > %d", "((greatest(%s - %d, 0) + 2147483647) %% 5)"),
    PARSING("%s ~ '^[0-9]{1,2}$'", "%s !~ '^[0-9]{1,2}$'", "CAST(%s AS integer)");

    private final String safe;
    private final String unsafe;
    private final String risky;

    GuardedError(String safe, String unsafe, String risky) {
      this.safe = safe;
      this.unsafe = unsafe;
      this.risky = risky;
    }
  }

  static List<VisibleColumn> subjects(List<VisibleColumn> references) {
    return references.stream()
        .filter(
            column ->
                column.type() == GeneratedSqlType.INTEGER || column.type() == GeneratedSqlType.TEXT)
        .toList();
  }

  static ErrorGuardCondition draw(
      RecordedChoices choices, GeneratorScope scope, List<VisibleColumn> subjects) {
    return choices.part(
        "guard",
        () -> {
          VisibleColumn subject = choices.among(subjects);
          GuardedError arithmetic =
              choices.among(
                  List.of(
                      GuardedError.DIVISION,
                      GuardedError.REMAINDER,
                      GuardedError.ROOT,
                      GuardedError.OVERFLOW));
          return new ErrorGuardCondition(
              scope.depth(),
              subject,
              subject.type() == GeneratedSqlType.TEXT ? GuardedError.PARSING : arithmetic,
              choices.between(1, 3));
        });
  }

  String safe() {
    return error.safe.formatted(subject.spellings().getLast(), constant);
  }

  String unsafe() {
    return error.unsafe.formatted(subject.spellings().getLast(), constant);
  }

  /** The expression that needs this guard, if its column can still be named in the scope. */
  Optional<String> risky(GeneratorScope scope) {
    return scope.references().stream()
        .filter(subject::isTo)
        .findFirst()
        .map(reference -> error.risky.formatted(reference.spellings().getFirst(), constant));
  }
}
