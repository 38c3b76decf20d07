package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.Side;
import io.stowage.model.property.Distribution;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that rows which a join must match are in the same task, and derives the distribution and
 * order of its output.
 */
final class Joining {
  private final Join join;
  private final List<Rows> inputs;
  private final Rows left;
  private final Rows right;

  Joining(Join join, List<Rows> inputs) {
    Rejection.require(inputs.size() == 2, "it takes two inputs");
    this.join = join;
    this.inputs = inputs;
    this.left = inputs.getFirst();
    this.right = inputs.getLast();
  }

  Rows hashed(Side build, Distribution claim) {
    return output(
        join.kind().tracksMatchesOf(build) ? List.of() : build.other().of(inputs).order(), claim);
  }

  Rows merged(MergeJoin merge, Distribution claim) {
    Rejection.require(
        merge.directions().size() <= join.keys().size(), "it merges on keys it lacks");
    left.requireSortedBy(merge.orderOf(Side.LEFT));
    right.requireSortedBy(merge.orderOf(Side.RIGHT));
    List<SortKey> order =
        switch (join.kind()) {
          case INNER, LEFT, SEMI, ANTI -> left.order();
          case RIGHT -> right.order();
          case FULL -> List.of();
        };
    return output(order, claim);
  }

  private Rows output(List<SortKey> order, Distribution claim) {
    Facts facts = JoinFacts.of(join, List.of(left.facts(), right.facts()));
    requireScope(facts);
    Rows output = new Rows(join.output(), facts, Distribution.SCATTERED, order);
    for (Side side : Side.values()) {
      if (side.of(inputs).isReplicated()) {
        Rows other = side.other().of(inputs);
        if (other.isReplicated() || !join.kind().tracksMatchesOf(side)) {
          return output.delivering(other.distribution(), order);
        }
      }
    }
    if (left.isSingle() && right.isSingle()) {
      return output.delivering(Distribution.SINGLE, order);
    }
    if (!areCoPartitioned()) {
      throw new Rejection(
          "matching rows may be in different tasks: its inputs are %s and %s"
              .formatted(left, right));
    }
    return Stream.of(Side.values())
        .map(side -> output.delivering(distributionBy(side, claim), order))
        .filter(candidate -> candidate.isSpreadAs(claim))
        .findFirst()
        .orElse(output);
  }

  private void requireScope(Facts facts) {
    Rejection.require(
        left.blanked().isEmpty() && right.blanked().isEmpty(),
        "it reads the states of a partial aggregate");
    left.requireReadable(join.keysOn(Side.LEFT));
    right.requireReadable(join.keysOn(Side.RIGHT));
    for (Join.Key key : join.keys()) {
      Rejection.require(
          key.left().type().keyType().equals(key.right().type().keyType()),
          "a key compares values that hash differently");
    }
    List<Column> both = Stream.concat(left.columns().stream(), right.columns().stream()).toList();
    Rows pairs = new Rows(both, facts, Distribution.SCATTERED, List.of());
    pairs.requireReadable(List.of(join.residual()));
    (join.kind().isFilter() ? left : pairs).requireReadable(join.output());
  }

  /**
   * The output's distribution in terms of one side's keys. A NULL-padded row can be in any
   * partition, which a claim allows only if that row has NULL in some key.
   */
  private Distribution distributionBy(Side side, Distribution claim) {
    Rows input = side.of(inputs);
    if (!join.kind().pads(side)) {
      return side == Side.RIGHT && join.kind() == JoinKind.ANTI
          ? Distribution.SCATTERED
          : input.distribution();
    }
    return claim instanceof Distribution.Partitioned(_, List<Operand> keys, boolean nullsTogether)
            && !nullsTogether
            && keys.stream().anyMatch(Column.class::isInstance)
            && input.isSpreadAs(claim)
        ? claim
        : Distribution.SCATTERED;
  }

  private boolean areCoPartitioned() {
    return left.distribution() instanceof Distribution.Partitioned a
        && right.distribution() instanceof Distribution.Partitioned b
        && a.scheme().equals(b.scheme())
        && !a.scheme().isOpen()
        && IntStream.range(0, a.keys().size())
            .allMatch(
                i ->
                    areLinked(
                        a.keys().get(i),
                        b.keys().get(i),
                        left.routesEveryRow(a) && right.routesEveryRow(b)));
  }

  /**
   * Whether matching rows always agree in two routing keys, and a NULL in either key cannot put
   * them in different tasks.
   */
  private boolean areLinked(Operand a, Operand b, boolean nullsTogether) {
    boolean nullsMeet = nullsTogether || left.facts().isNotNull(a) || right.facts().isNotNull(b);
    for (Join.Key key : join.keys()) {
      if (left.facts().areEqual(a, key.left())
          && right.facts().areEqual(b, key.right())
          && (nullsMeet || !key.nullSafe())) {
        return true;
      }
    }
    return nullsMeet
        && left.facts().constantsOf(a).anyMatch(constant -> right.facts().areEqual(b, constant));
  }
}
