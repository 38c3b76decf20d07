package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.property.Distribution;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that rows which a join must match are in the same task, and derives the distribution and
 * order of its output.
 */
final class JoinPlanVerifier {
  private final Join join;
  private final List<VerifiedOperatorProperties> inputs;
  private final VerifiedOperatorProperties left;
  private final VerifiedOperatorProperties right;

  JoinPlanVerifier(Join join, List<VerifiedOperatorProperties> inputs) {
    PlanRejection.require(inputs.size() == 2, "it takes two inputs");
    this.join = join;
    this.inputs = inputs;
    this.left = inputs.getFirst();
    this.right = inputs.getLast();
  }

  VerifiedOperatorProperties hashed(JoinSide build, Distribution claim) {
    return output(
        join.kind().tracksMatchesOf(build) ? List.of() : build.other().of(inputs).order(), claim);
  }

  VerifiedOperatorProperties merged(MergeJoin merge, Distribution claim) {
    PlanRejection.require(
        merge.directions().size() <= join.keys().size(), "it merges on keys it lacks");
    left.requireSortedBy(merge.orderOf(JoinSide.LEFT));
    right.requireSortedBy(merge.orderOf(JoinSide.RIGHT));
    List<SortKey> order =
        switch (join.kind()) {
          case INNER, LEFT, SEMI, ANTI -> left.order();
          case RIGHT -> right.order();
          case FULL ->
              merge.directions().size() == join.keys().size() ? merge.orderOfEither() : List.of();
        };
    return output(order, claim);
  }

  private VerifiedOperatorProperties output(List<SortKey> order, Distribution claim) {
    VerifiedFacts facts = JoinFactRules.of(join, List.of(left.facts(), right.facts()));
    requireScope(facts);
    VerifiedOperatorProperties output =
        new VerifiedOperatorProperties(join.output(), facts, Distribution.SCATTERED, order);
    for (JoinSide side : JoinSide.values()) {
      if (side.of(inputs).isReplicated()) {
        VerifiedOperatorProperties other = side.other().of(inputs);
        if (other.isReplicated() || !join.kind().tracksMatchesOf(side)) {
          return output.delivering(other.distribution(), order);
        }
      }
    }
    if (left.isSingle() && right.isSingle()) {
      return output.delivering(Distribution.SINGLE, order);
    }
    if (!areCoPartitioned()) {
      throw new PlanRejection(
          "matching rows may be in different tasks: its inputs are %s and %s"
              .formatted(left, right));
    }
    return Stream.concat(
            Stream.of(JoinSide.values()).map(side -> distributionBy(side, claim)),
            Stream.of(distributionByEither(claim, facts)))
        .map(distribution -> output.delivering(distribution, order))
        .filter(candidate -> candidate.isSpreadAs(claim))
        .findFirst()
        .orElse(output);
  }

  private void requireScope(VerifiedFacts facts) {
    PlanRejection.require(
        left.blanked().isEmpty() && right.blanked().isEmpty(),
        "it reads the states of a partial aggregate");
    left.requireReadable(join.keysOn(JoinSide.LEFT));
    right.requireReadable(join.keysOn(JoinSide.RIGHT));
    for (Join.Key key : join.keys()) {
      PlanRejection.require(
          key.left().type().keyType().equals(key.right().type().keyType()),
          "a key compares values that hash differently");
      PlanRejection.require(
          key.either().stream()
              .allMatch(either -> either.type().keyType().equals(key.left().type().keyType())),
          "the value of either side does not hash as its keys do");
    }
    List<Column> both = Stream.concat(left.columns().stream(), right.columns().stream()).toList();
    VerifiedOperatorProperties pairs =
        new VerifiedOperatorProperties(both, facts, Distribution.SCATTERED, List.of());
    pairs.requireReadable(List.of(join.residual()));
    (join.kind().isFilter() ? left : pairs).requireReadable(join.output());
  }

  /**
   * The output's distribution in terms of one side's keys. A NULL-padded row can be in any
   * partition, which a claim allows only if that row has NULL in some key.
   */
  private Distribution distributionBy(JoinSide side, Distribution claim) {
    VerifiedOperatorProperties input = side.of(inputs);
    if (!join.kind().pads(side)) {
      return side == JoinSide.RIGHT && join.kind() == JoinKind.ANTI
          ? Distribution.SCATTERED
          : input.distribution();
    }
    return claim
                instanceof
                Distribution.Partitioned(_, List<ColumnOrLiteral> keys, boolean nullsTogether)
            && !nullsTogether
            && keys.stream().anyMatch(Column.class::isInstance)
            && input.isSpreadAs(claim)
        ? claim
        : Distribution.SCATTERED;
  }

  /**
   * The claim, if its keys name the values of either side of a FULL join, and each input meets it
   * with its own side's keys in their place. Every output row has the keys of an input row.
   */
  private Distribution distributionByEither(Distribution claim, VerifiedFacts facts) {
    if (join.kind() != JoinKind.FULL || !(claim instanceof Distribution.Partitioned routed)) {
      return Distribution.SCATTERED;
    }
    for (JoinSide side : JoinSide.values()) {
      List<ColumnOrLiteral> own = new ArrayList<>();
      for (ColumnOrLiteral claimed : routed.keys()) {
        join.keys().stream()
            .filter(
                key -> key.either().filter(either -> facts.areEqual(either, claimed)).isPresent())
            .findFirst()
            .ifPresent(key -> own.add(key.on(side)));
      }
      if (!side.of(inputs)
          .isSpreadAs(new Distribution.Partitioned(routed.scheme(), own, routed.nullsTogether()))) {
        return Distribution.SCATTERED;
      }
    }
    return claim;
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
  private boolean areLinked(ColumnOrLiteral a, ColumnOrLiteral b, boolean nullsTogether) {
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
