package io.stowage.coordinator.order;

import io.stowage.catalog.job.Submission;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import io.stowage.optimizer.Planner;
import io.stowage.sql.bind.Parameter;
import io.stowage.sql.statement.StatementParser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** An order as the catalog keeps it, complete enough for another coordinator to carry it out. */
public final class Submissions {
  public static final String PLANNER = "planner";
  public static final String ENGINE = "engine";
  private static final String BROADCAST = "broadcast";

  private Submissions() {}

  public static Submission of(Order order, CoordinatorId coordinator) {
    Map<String, String> settings = settings(order.terms());
    for (int i = 0; i < order.parameters().size(); i++) {
      settings.put("$" + (i + 1), encode(order.parameters().get(i)));
    }
    return submission(
        order.terms(), order.statement().text(), settings, order.statement().writes(), coordinator);
  }

  /** For a text that cannot be run. */
  public static Submission of(Terms terms, String text, CoordinatorId coordinator) {
    return submission(terms, text, settings(terms), Optional.empty(), coordinator);
  }

  public static Order orderOf(Submission submission) {
    Map<String, String> settings = submission.settings();
    Terms terms =
        new Terms(
            submission.user(),
            submission.key(),
            Planner.valueOf(settings.getOrDefault(PLANNER, "aware").toUpperCase(Locale.ROOT)),
            Boolean.parseBoolean(settings.getOrDefault(BROADCAST, "true")),
            settings.getOrDefault(ENGINE, Terms.NATIVE));
    List<Parameter> parameters = new ArrayList<>();
    for (int n = 1; settings.containsKey("$" + n); n++) {
      parameters.add(decode(settings.getOrDefault("$" + n, "")));
    }
    // An unsound query must fail in an attempt, where failures are recorded.
    return new Order(
        terms, StatementParser.skim(submission.text()).getFirst(), parameters, Duration.ZERO);
  }

  private static Submission submission(
      Terms terms,
      String text,
      Map<String, String> settings,
      Optional<String> target,
      CoordinatorId coordinator) {
    return new Submission(
        UUID.randomUUID().toString(),
        coordinator,
        terms.key(),
        terms.user(),
        text,
        settings,
        target);
  }

  private static Map<String, String> settings(Terms terms) {
    return new HashMap<>(
        Map.of(
            PLANNER,
            terms.planner().name().toLowerCase(Locale.ROOT),
            BROADCAST,
            Boolean.toString(terms.broadcast()),
            ENGINE,
            terms.engine()));
  }

  /** The type, if it has one, and then "=" and the text, unless it is NULL. */
  private static String encode(Parameter parameter) {
    return switch (parameter) {
      case Parameter.Untyped(Optional<String> text) -> text.map(value -> "=" + value).orElse("");
      case Parameter.Typed(Literal(Value value, DataType type)) ->
          "%s,%d,%d%s"
              .formatted(
                  type.kind(),
                  type.precision(),
                  type.scale(),
                  value instanceof Value.Null ? "" : "=" + ValueText.format(type, value));
    };
  }

  private static Parameter decode(String encoded) {
    String[] halves = encoded.split("=", 2);
    Optional<String> text = Stream.of(halves).skip(1).findFirst();
    if (halves[0].isEmpty()) {
      return new Parameter.Untyped(text);
    }
    String[] parts = halves[0].split(",", 3);
    DataType type =
        new DataType(
            DataType.Kind.valueOf(parts[0]),
            Integer.parseInt(parts[1]),
            Integer.parseInt(parts[2]));
    return new Parameter.Typed(
        new Literal(text.map(value -> ValueText.parse(type, value)).orElse(Value.NULL), type));
  }
}
