package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.concat;
import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.list;

import io.stowage.model.type.SortDirection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Generates window functions whose results do not depend on how ties are resolved. */
record WindowOperatorGenerator(SeededRandom random, ScalarExpressionGenerator scalars) {
  GeneratedRelation over(GeneratedRelation input) {
    List<GeneratedColumn> keys = random.percent(30) ? List.of() : input.keys(random);
    List<GeneratedSortKey> order = input.order(random);
    LayoutKeyHints keyHints =
        new LayoutKeyHints(
            keys,
            concat(
                keys.stream().map(key -> new GeneratedSortKey(key, SortDirection.ASC)).toList(),
                order));
    return random.percent(50)
        ? byPeers(input, keys, order, keyHints)
        : byPosition(input, keys, order, keyHints);
  }

  /** Functions that treat tied rows alike, each over a window of its own. */
  private GeneratedRelation byPeers(
      GeneratedRelation input,
      List<GeneratedColumn> keys,
      List<GeneratedSortKey> order,
      LayoutKeyHints keyHints) {
    SequencedMap<GeneratedColumn, String> calls = new LinkedHashMap<>();
    add(calls, peerCall(input, keys, order));
    if (random.percent(35)) {
      add(calls, peerCall(input, input.keys(random), input.order(random)));
    }
    return topRanks(input.extended(calls, random.percent(70) ? keyHints : input.keyHints()), calls);
  }

  private ScalarExpressionGenerator.TypedExpression peerCall(
      GeneratedRelation input, List<GeneratedColumn> keys, List<GeneratedSortKey> order) {
    GeneratedColumn argument = random.among(input.columns());
    return switch (random.between(0, 6)) {
      case 0, 1 ->
          new ScalarExpressionGenerator.TypedExpression(
              random.oneOf("rank()", "dense_rank()") + window(keys, order, ""), TypeFamily.WHOLE);
      case 2, 5 -> scalars.aggregate(argument, false, window(keys, List.of(), ""));
      case 6 ->
          new ScalarExpressionGenerator.TypedExpression(
              "CAST(floor(%s%s * 64) AS BIGINT)"
                  .formatted(
                      random.oneOf("percent_rank()", "cume_dist()"), window(keys, order, "")),
              TypeFamily.WHOLE);
      case 3 -> scalars.aggregate(argument, false, window(keys, order, ""));
      default -> {
        boolean offsets =
            order.size() == 1 && order.getFirst().column().family() == TypeFamily.WHOLE;
        String frame =
            offsets
                ? random.oneOf("2 PRECEDING AND 1 FOLLOWING", "3 PRECEDING AND CURRENT ROW")
                : random.oneOf(
                    "CURRENT ROW AND UNBOUNDED FOLLOWING", "CURRENT ROW AND CURRENT ROW");
        yield scalars.aggregate(argument, false, window(keys, order, " RANGE BETWEEN " + frame));
      }
    };
  }

  /** Functions that count rows, over one order in which only identical rows tie. */
  private GeneratedRelation byPosition(
      GeneratedRelation input,
      List<GeneratedColumn> keys,
      List<GeneratedSortKey> order,
      LayoutKeyHints keyHints) {
    List<GeneratedColumn> kept =
        concat(keys, order.stream().map(GeneratedSortKey::column).toList());
    GeneratedRelation narrow =
        input.keeping(concat(kept, random.some(input.columns(), random.between(0, 2))));
    List<GeneratedSortKey> total = narrow.total(order);
    SequencedMap<GeneratedColumn, String> calls = new LinkedHashMap<>();
    if (random.percent(20)) {
      add(
          calls,
          new ScalarExpressionGenerator.TypedExpression(
              "row_number()" + window(keys, total, ""), TypeFamily.WHOLE));
      return narrow.extended(calls, keyHints).where(calls.firstEntry().getKey() + " = 1");
    }
    for (GeneratedColumn argument : random.some(narrow.columns(), random.oneOf(1, 1, 2))) {
      add(calls, positionCall(argument, keys, total));
    }
    return topRanks(narrow.extended(calls, keyHints), calls);
  }

  private ScalarExpressionGenerator.TypedExpression positionCall(
      GeneratedColumn argument, List<GeneratedColumn> keys, List<GeneratedSortKey> order) {
    String plain = window(keys, order, "");
    String framed =
        window(
            keys,
            order,
            " ROWS BETWEEN "
                + random.oneOf(
                    "UNBOUNDED PRECEDING AND CURRENT ROW",
                    "2 PRECEDING AND 1 FOLLOWING",
                    "3 PRECEDING AND 1 PRECEDING",
                    "CURRENT ROW AND UNBOUNDED FOLLOWING",
                    "UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
                    "UNBOUNDED PRECEDING AND 2 PRECEDING",
                    "1 FOLLOWING AND UNBOUNDED FOLLOWING"));
    return switch (random.between(0, 6)) {
      case 0, 1, 2 ->
          new ScalarExpressionGenerator.TypedExpression("row_number()" + plain, TypeFamily.WHOLE);
      case 3 -> new ScalarExpressionGenerator.TypedExpression("ntile(3)" + plain, TypeFamily.WHOLE);
      case 4 ->
          new ScalarExpressionGenerator.TypedExpression(
              "%s(%s, %d)%s"
                  .formatted(random.oneOf("lag", "lead"), argument, random.between(1, 2), plain),
              argument.family());
      case 5 ->
          new ScalarExpressionGenerator.TypedExpression(
              "%s(%s)%s".formatted(random.oneOf("first_value", "last_value"), argument, framed),
              argument.family());
      default -> scalars.aggregate(argument, false, framed);
    };
  }

  private GeneratedRelation topRanks(
      GeneratedRelation ranked, SequencedMap<GeneratedColumn, String> calls) {
    GeneratedColumn first = calls.firstEntry().getKey();
    return first.family() == TypeFamily.WHOLE && random.percent(35)
        ? ranked.where(first + random.oneOf(" = 1", " <= 2", " < 5", " = 2"))
        : ranked;
  }

  private void add(
      SequencedMap<GeneratedColumn, String> calls, ScalarExpressionGenerator.TypedExpression call) {
    calls.put(scalars.fresh(call.family()), call.sql());
  }

  private static String window(
      List<GeneratedColumn> keys, List<GeneratedSortKey> order, String frame) {
    return " OVER (%s%s%s)"
        .formatted(
            keys.isEmpty() ? "" : "PARTITION BY " + list(keys),
            order.isEmpty() ? "" : " ORDER BY " + list(order),
            frame);
  }
}
