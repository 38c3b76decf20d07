package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.Relation.concat;
import static io.stowage.acceptance.fuzz.generate.Relation.list;

import io.stowage.model.type.Direction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Generates window functions whose results do not depend on how ties are resolved. */
record Windows(Dice dice, Scalars scalars) {
  Relation over(Relation input) {
    List<Attribute> keys = dice.percent(12) ? List.of() : input.keys(dice);
    List<Ordered> order = input.order(dice);
    Bait bait =
        new Bait(
            keys,
            concat(keys.stream().map(key -> new Ordered(key, Direction.ASC)).toList(), order));
    return dice.percent(50)
        ? byPeers(input, keys, order, bait)
        : byPosition(input, keys, order, bait);
  }

  /** Functions that treat tied rows alike, each over a window of its own. */
  private Relation byPeers(Relation input, List<Attribute> keys, List<Ordered> order, Bait bait) {
    SequencedMap<Attribute, String> calls = new LinkedHashMap<>();
    add(calls, peerCall(input, keys, order));
    if (dice.percent(35)) {
      add(calls, peerCall(input, input.keys(dice), input.order(dice)));
    }
    return topRanks(input.extended(calls, dice.percent(70) ? bait : input.bait()), calls);
  }

  private Scalars.Typed peerCall(Relation input, List<Attribute> keys, List<Ordered> order) {
    Attribute argument = dice.among(input.columns());
    return switch (dice.between(0, 4)) {
      case 0, 1 ->
          new Scalars.Typed(
              dice.oneOf("rank()", "dense_rank()") + window(keys, order, ""), Family.WHOLE);
      case 2 -> scalars.aggregate(argument, false, window(keys, List.of(), ""));
      case 3 -> scalars.aggregate(argument, false, window(keys, order, ""));
      default -> {
        boolean offsets = order.size() == 1 && order.getFirst().column().family() == Family.WHOLE;
        String frame =
            offsets
                ? dice.oneOf("2 PRECEDING AND 1 FOLLOWING", "3 PRECEDING AND CURRENT ROW")
                : dice.oneOf("CURRENT ROW AND UNBOUNDED FOLLOWING", "CURRENT ROW AND CURRENT ROW");
        yield scalars.aggregate(argument, false, window(keys, order, " RANGE BETWEEN " + frame));
      }
    };
  }

  /** Functions that count rows, over one order in which only identical rows tie. */
  private Relation byPosition(
      Relation input, List<Attribute> keys, List<Ordered> order, Bait bait) {
    List<Attribute> kept = concat(keys, order.stream().map(Ordered::column).toList());
    Relation narrow = input.keeping(concat(kept, dice.some(input.columns(), dice.between(0, 2))));
    List<Ordered> total = narrow.total(order);
    SequencedMap<Attribute, String> calls = new LinkedHashMap<>();
    if (dice.percent(20)) {
      add(calls, new Scalars.Typed("row_number()" + window(keys, total, ""), Family.WHOLE));
      return narrow.extended(calls, bait).where(calls.firstEntry().getKey() + " = 1");
    }
    for (Attribute argument : dice.some(narrow.columns(), dice.oneOf(1, 1, 2))) {
      add(calls, positionCall(argument, keys, total));
    }
    return topRanks(narrow.extended(calls, bait), calls);
  }

  private Scalars.Typed positionCall(
      Attribute argument, List<Attribute> keys, List<Ordered> order) {
    String plain = window(keys, order, "");
    String framed =
        window(
            keys,
            order,
            " ROWS BETWEEN "
                + dice.oneOf(
                    "UNBOUNDED PRECEDING AND CURRENT ROW",
                    "2 PRECEDING AND 1 FOLLOWING",
                    "3 PRECEDING AND 1 PRECEDING",
                    "1 FOLLOWING AND UNBOUNDED FOLLOWING"));
    return switch (dice.between(0, 6)) {
      case 0, 1, 2 -> new Scalars.Typed("row_number()" + plain, Family.WHOLE);
      case 3 -> new Scalars.Typed("ntile(3)" + plain, Family.WHOLE);
      case 4 ->
          new Scalars.Typed(
              "%s(%s, %d)%s"
                  .formatted(dice.oneOf("lag", "lead"), argument, dice.between(1, 2), plain),
              argument.family());
      case 5 ->
          new Scalars.Typed(
              "%s(%s)%s".formatted(dice.oneOf("first_value", "last_value"), argument, framed),
              argument.family());
      default -> scalars.aggregate(argument, false, framed);
    };
  }

  private Relation topRanks(Relation ranked, SequencedMap<Attribute, String> calls) {
    Attribute first = calls.firstEntry().getKey();
    return first.family() == Family.WHOLE && dice.percent(35)
        ? ranked.where(first + dice.oneOf(" = 1", " <= 2", " < 5", " = 2"))
        : ranked;
  }

  private void add(SequencedMap<Attribute, String> calls, Scalars.Typed call) {
    calls.put(scalars.fresh(call.family()), call.sql());
  }

  private static String window(List<Attribute> keys, List<Ordered> order, String frame) {
    return " OVER (%s%s%s)"
        .formatted(
            keys.isEmpty() ? "" : "PARTITION BY " + list(keys),
            order.isEmpty() ? "" : " ORDER BY " + list(order),
            frame);
  }
}
