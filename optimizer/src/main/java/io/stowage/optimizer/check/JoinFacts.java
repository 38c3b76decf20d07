package io.stowage.optimizer.check;

import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Side;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Derives the facts about a join's rows. They do not depend on the join algorithm. */
final class JoinFacts {
  private JoinFacts() {}

  static Facts of(Join join, List<Facts> inputs) {
    return switch (join.kind()) {
      case INNER, SEMI -> matched(join, inputs);
      case ANTI -> inputs.getFirst();
      case LEFT, RIGHT, FULL -> outer(join, inputs);
    };
  }

  /** A SEMI join's row is thought of as paired with the first of its matches. */
  private static Facts matched(Join join, List<Facts> inputs) {
    Facts facts = Facts.combining(inputs.getFirst(), inputs.getLast());
    for (Join.Key key : join.keys()) {
      facts.addEquality(key.left(), key.right());
      if (!key.nullSafe()) {
        facts.addNotNull(key.left());
      }
    }
    ExprFacts.addTrue(join.residual(), facts);
    if (join.kind() == JoinKind.SEMI) {
      facts.addDependency(inputs.getFirst().identity(), facts.identity());
    }
    return facts;
  }

  private static Facts outer(Join join, List<Facts> inputs) {
    Variables variables = inputs.getFirst().variables();
    List<Integer> paddings = List.of(variables.imagined(), variables.imagined());
    Function<Side, Facts> inResult =
        side ->
            join.kind().pads(side)
                ? present(join, side, side.of(inputs)).padded(side.of(paddings))
                : side.of(inputs);
    Facts facts = Facts.combining(inResult.apply(Side.LEFT), inResult.apply(Side.RIGHT));
    for (Side padded : Side.values()) {
      if (join.kind().pads(padded)) {
        // Each row of the preserved side either has matches or is padded, never both.
        facts.addDependency(padded.other().of(inputs).identity(), Facts.just(padded.of(paddings)));
        if (join.kind() != JoinKind.FULL) {
          addLookup(join, padded, padded.of(paddings), facts);
        }
      }
    }
    return facts;
  }

  /**
   * For a row that is known to have a match, the keys of the preserved side determine those of the
   * padded side.
   */
  private static void addLookup(Join join, Side padded, int padding, Facts facts) {
    BitSet preservedKeys = facts.variables().of(join.keysOn(padded.other()));
    BitSet given = Facts.just(padding);
    given.or(preservedKeys);
    if (join.residual().equals(Literal.TRUE)) {
      facts.addDependency(preservedKeys, Facts.just(padding));
    }
    facts.addDependency(given, facts.variables().of(join.keysOn(padded)));
  }

  /** What is true of those rows of a side that appear in the result. */
  private static Facts present(Join join, Side side, Facts input) {
    Facts facts = input.copy();
    if (!join.kind().keepsUnmatched(side)) {
      join.keys().stream()
          .filter(key -> !key.nullSafe())
          .forEach(key -> facts.addNotNull(key.on(side)));
    }
    return facts;
  }
}
