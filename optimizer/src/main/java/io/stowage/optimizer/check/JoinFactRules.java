package io.stowage.optimizer.check;

import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Derives the facts about a join's rows. They do not depend on the join algorithm. */
final class JoinFactRules {
  private JoinFactRules() {}

  static VerifiedFacts of(Join join, List<VerifiedFacts> inputs) {
    return switch (join.kind()) {
      case INNER, SEMI -> matched(join, inputs);
      case ANTI -> inputs.getFirst();
      case LEFT, RIGHT, FULL -> outer(join, inputs);
    };
  }

  /** A SEMI join's row is thought of as paired with the first of its matches. */
  private static VerifiedFacts matched(Join join, List<VerifiedFacts> inputs) {
    VerifiedFacts facts = VerifiedFacts.combining(inputs.getFirst(), inputs.getLast());
    for (Join.Key key : join.keys()) {
      facts.addEquality(key.left(), key.right());
      if (!key.nullSafe()) {
        facts.addNotNull(key.left());
      }
    }
    ExpressionFactRules.addTrue(join.residual(), facts);
    if (join.kind() == JoinKind.SEMI) {
      facts.addDependency(inputs.getFirst().identity(), facts.identity());
    }
    return facts;
  }

  private static VerifiedFacts outer(Join join, List<VerifiedFacts> inputs) {
    FactVariableRegistry variables = inputs.getFirst().variables();
    List<Integer> paddings = List.of(variables.synthetic(), variables.synthetic());
    Function<JoinSide, VerifiedFacts> inResult =
        side ->
            join.kind().pads(side)
                ? present(join, side, side.of(inputs)).padded(side.of(paddings))
                : side.of(inputs);
    VerifiedFacts facts =
        VerifiedFacts.combining(inResult.apply(JoinSide.LEFT), inResult.apply(JoinSide.RIGHT));
    for (JoinSide padded : JoinSide.values()) {
      if (join.kind().pads(padded)) {
        // Each row of the preserved side either has matches or is padded, never both.
        facts.addDependency(
            padded.other().of(inputs).identity(), VerifiedFacts.just(padded.of(paddings)));
        if (join.kind() != JoinKind.FULL) {
          addLookup(join, padded, padded.of(paddings), facts);
        }
      }
    }
    for (Join.Key key : join.keys()) {
      if (join.kind() != JoinKind.FULL) {
        facts.addHalves(
            key.left(), key.right(), join.kind() == JoinKind.LEFT ? key.left() : key.right());
      } else if (key.either().isPresent()) {
        facts.define(List.of(key.either().get()));
        facts.addHalves(key.left(), key.right(), key.either().get());
      }
    }
    return facts;
  }

  /**
   * For a row that is known to have a match, the keys of the preserved side determine those of the
   * padded side.
   */
  private static void addLookup(Join join, JoinSide padded, int padding, VerifiedFacts facts) {
    BitSet preservedKeys = facts.variables().of(join.keysOn(padded.other()));
    BitSet given = VerifiedFacts.just(padding);
    given.or(preservedKeys);
    if (join.residual().equals(Literal.TRUE)) {
      facts.addDependency(preservedKeys, VerifiedFacts.just(padding));
    }
    facts.addDependency(given, facts.variables().of(join.keysOn(padded)));
  }

  /** What is true of those rows of a side that appear in the result. */
  private static VerifiedFacts present(Join join, JoinSide side, VerifiedFacts input) {
    VerifiedFacts facts = input.copy();
    if (!join.kind().keepsUnmatched(side)) {
      join.keys().stream()
          .filter(key -> !key.nullSafe())
          .forEach(key -> facts.addNotNull(key.on(side)));
    }
    return facts;
  }
}
