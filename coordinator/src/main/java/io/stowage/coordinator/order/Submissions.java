package io.stowage.coordinator.order;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.stowage.catalog.job.Fingerprint;
import io.stowage.catalog.job.Submission;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import io.stowage.optimizer.Planner;
import io.stowage.sql.bind.Parameter;
import io.stowage.sql.statement.Statement;
import io.stowage.sql.statement.StatementParser;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Converts between a request and the form that the catalog stores, which is complete enough for
 * another coordinator to run the job.
 */
public final class Submissions {
  public static final String PLANNER = "planner";
  public static final String ENGINE = "engine";
  private static final String BROADCAST = "broadcast";

  private Submissions() {}

  public static Submission of(Order order, CoordinatorId coordinator) {
    return of(order, passwordDigest(order), coordinator);
  }

  /** {@code input} is the digest of what the text leaves out: the rows of a COPY, or a password. */
  public static Submission of(Order order, Optional<HashCode> input, CoordinatorId coordinator) {
    return submission(
        order.terms(),
        order.statement().text(),
        order.parameters().stream().map(Submissions::encode).toList(),
        input,
        order.statement().writes(),
        coordinator);
  }

  /** The submission of a text that could not be parsed or bound. */
  public static Submission of(Terms terms, String text, CoordinatorId coordinator) {
    return submission(terms, text, List.of(), Optional.empty(), Optional.empty(), coordinator);
  }

  /** The submission must not be abridged. */
  public static Order orderOf(Submission submission) {
    Map<String, String> settings = submission.settings();
    Terms terms =
        new Terms(
            submission.principal(),
            submission.key(),
            Planner.valueOf(settings.getOrDefault(PLANNER, "aware").toUpperCase(Locale.ROOT)),
            Boolean.parseBoolean(settings.getOrDefault(BROADCAST, "true")),
            settings.getOrDefault(ENGINE, Terms.NATIVE));
    List<Parameter> parameters = submission.parameters().stream().map(Submissions::decode).toList();
    // An unsound query must fail in an attempt, where failures are recorded.
    return new Order(
        terms, StatementParser.skim(submission.text()).getFirst(), parameters, Duration.ZERO);
  }

  /**
   * The catalog keeps the fingerprint, so a password enters it only as a slow hash. The salt is the
   * same whenever a user sends one statement under one key, and differs otherwise.
   */
  private static Optional<HashCode> passwordDigest(Order order) {
    Terms terms = order.terms();
    if (terms.key().isEmpty() || !(order.statement() instanceof Statement.Administer statement)) {
      return Optional.empty();
    }
    byte[] salt =
        Hashing.sha256()
            .newHasher()
            .putLong(terms.user().since())
            .putUnencodedChars(
                String.join("\0", terms.user().name(), terms.key().get(), statement.text()))
            .hash()
            .asBytes();
    return statement
        .password()
        .map(password -> Hashing.sha256().hashUnencodedChars(password.slowHash(salt)));
  }

  private static Submission submission(
      Terms terms,
      String text,
      List<String> parameters,
      Optional<HashCode> input,
      Optional<String> target,
      CoordinatorId coordinator) {
    return new Submission(
            UUID.randomUUID().toString(),
            coordinator,
            terms.key(),
            terms.key().isPresent() ? fingerprint(text, parameters, input) : Fingerprint.NONE,
            terms.user().name(),
            terms.user().since(),
            text,
            parameters,
            false,
            settings(terms),
            target)
        .within(Submission.MAX_CHARS);
  }

  /**
   * The fingerprint covers the parameters' values but not their types, which a driver may declare
   * on one connection and leave open on the next.
   */
  private static Fingerprint fingerprint(
      String text, List<String> parameters, Optional<HashCode> input) {
    Hasher data = Hashing.sha256().newHasher();
    for (String parameter : parameters) {
      Optional<String> value = valueOf(parameter);
      data.putInt(value.map(String::length).orElse(-1)).putUnencodedChars(value.orElse(""));
    }
    input.ifPresent(digest -> data.putBytes(digest.asBytes()));
    return new Fingerprint(
        shortened(Hashing.sha256().hashUnencodedChars(text)),
        parameters.isEmpty() && input.isEmpty()
            ? Optional.empty()
            : Optional.of(shortened(data.hash())));
  }

  /**
   * 96 bits are plenty to tell two sendings of one user's key apart, and the catalog keeps many.
   */
  private static String shortened(HashCode digest) {
    return BaseEncoding.base64().encode(digest.asBytes(), 0, 12);
  }

  private static Map<String, String> settings(Terms terms) {
    return Map.of(
        PLANNER,
        terms.planner().name().toLowerCase(Locale.ROOT),
        BROADCAST,
        Boolean.toString(terms.broadcast()),
        ENGINE,
        terms.engine());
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
    String declared = encoded.split("=", 2)[0];
    Optional<String> text = valueOf(encoded);
    if (declared.isEmpty()) {
      return new Parameter.Untyped(text);
    }
    String[] parts = declared.split(",", 3);
    DataType type =
        new DataType(
            DataType.Kind.valueOf(parts[0]),
            Integer.parseInt(parts[1]),
            Integer.parseInt(parts[2]));
    return new Parameter.Typed(
        new Literal(text.map(value -> ValueText.parse(type, value)).orElse(Value.NULL), type));
  }

  private static Optional<String> valueOf(String encoded) {
    return Stream.of(encoded.split("=", 2)).skip(1).findFirst();
  }
}
