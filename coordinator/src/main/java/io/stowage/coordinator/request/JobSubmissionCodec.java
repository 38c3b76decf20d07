package io.stowage.coordinator.request;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.model.expr.Literal;
import io.stowage.model.scheduling.JobPriority;
import io.stowage.model.scheduling.JobUrgency;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.NameSearch;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementExtents;
import io.stowage.sql.statement.StatementParser;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Converts between a request and the form that the catalog stores, which is complete enough for
 * another coordinator to run the job.
 */
public final class JobSubmissionCodec {
  public static final String PLANNER = "planner";
  public static final String ENGINE = "engine";
  private static final String BROADCAST = "broadcast";
  private static final String TIME_ZONE = "time_zone";
  private static final String TIMEOUT_MILLIS = "statement_timeout";
  private static final String PRIORITY = "priority";
  private static final String DEADLINE = "deadline";
  private static final String TRANSFORMATIONS = "transformations";
  private static final String SECOND_LAYOUTS = "second_layouts";
  private static final String INCREMENTAL = "incremental";

  private static final String CURRENT_SCHEMA = "current_schema";

  private static final String SEARCH_PATH = "search_path";
  private static final String SEARCHED_NAMES = "searched_names";
  private static final String FILLED_NAME = "filled_name";

  /** Followed by an unqualified name, whose schema is the setting's value. */
  private static final String SCHEMA_OF = "schema of ";

  /** Followed by the words of an expression, whose value is the setting's. */
  private static final String AS_OF = "as of ";

  /** The type of a CHAR parameter, spelled so that an older coordinator still reads it as TEXT. */
  private static final String PADDED_TEXT = "TEXT,+0,0";

  /** Likewise that of a TEXT parameter. The usual spelling stands for a VARCHAR. */
  private static final String PLAIN_TEXT = "TEXT,0,+0";

  private JobSubmissionCodec() {}

  public static JobSubmission of(StatementRequest request, CoordinatorId coordinator) {
    return of(request, Optional.empty(), coordinator);
  }

  /** {@code input} is the digest of what the text leaves out: the rows of a COPY, or a password. */
  public static JobSubmission of(
      StatementRequest request, Optional<HashCode> input, CoordinatorId coordinator) {
    JobSubmission whole =
        submission(
            request.jobSettings(),
            request.statement().text(),
            request.parameters().stream().map(JobSubmissionCodec::encode).toList(),
            () -> fingerprint(request, input),
            request.statement() instanceof SqlStatement.WriteToIceberg iceberg
                ? iceberg.write().writes()
                : request.statement().writes(),
            Optional.of(request.statement()),
            coordinator);
    // Its text and parameters do not say all that it is to write, so nobody else may run it.
    boolean isPartial =
        request.gathered().isPresent()
            || (request.statement() instanceof SqlStatement.CopyFromFiles copy
                && copy.files().isPresent());
    return isPartial ? whole.markedAbridged(whole.text().length()) : whole;
  }

  /** The submission of a text that could not be parsed or bound. */
  public static JobSubmission of(JobSettings jobSettings, String text, CoordinatorId coordinator) {
    return submission(
        jobSettings,
        text,
        List.of(),
        () -> SubmissionFingerprint.ofStatement(digestOf(text)),
        Optional.empty(),
        Optional.empty(),
        coordinator);
  }

  /** What a job key stands for if this request is sent under it. */
  public static SubmissionFingerprint fingerprint(
      StatementRequest request, Optional<HashCode> input) {
    if (request.transaction().isPresent()) {
      return request.transaction().get();
    }
    String statement = digestOf(request.statement().text());
    Optional<KeyContext> context = request.context();
    DeclaredTypes declared = DeclaredTypes.NONE.followedBy(request.parameters());
    return SubmissionFingerprint.of(
            statement,
            context
                .flatMap(KeyContext::arguments)
                .map(words -> digestOfWords(words, input))
                .or(
                    () ->
                        dataDigest(
                            request.parameters().stream().map(JobSubmissionCodec::encode).toList(),
                            input)),
            context.map(KeyContext::digest),
            declared.positions(),
            declared.types(),
            context.map(own -> own.typesToKeep(statement)).orElse(Map.of()))
        .with(context.map(KeyContext::earlierReplies).orElse(KeptReplies.NONE));
  }

  /** The data of a fingerprint, where words stand for it. */
  public static String digestOfWords(String words, Optional<HashCode> input) {
    return dataDigest(List.of("=" + words), input).orElseThrow();
  }

  /** The digest of a job's context, if its settings show that all its names were in public. */
  static Optional<String> contextBySettings(JobSubmission job) {
    return Optional.of(job.settings())
        .filter(settings -> settings.containsKey(PLANNER) && !settings.containsKey(CURRENT_SCHEMA))
        .map(
            settings ->
                KeyContext.digestOf(
                    SqlTimeZone.ofSetting(settings.getOrDefault(TIME_ZONE, "")), List.of()));
  }

  /** The form that a text has in a fingerprint. */
  public static String digestOf(String text) {
    return shortened(Hashing.sha256().hashUnencodedChars(text));
  }

  public static JobUrgency urgencyOf(JobSubmission submission) {
    Map<String, String> settings = submission.settings();
    return new JobUrgency(
        JobPriority.ofSetting(settings.getOrDefault(PRIORITY, "normal")),
        Optional.ofNullable(settings.get(DEADLINE)).map(Instant::parse));
  }

  /** The submission must not be abridged. */
  public static StatementRequest requestOf(JobSubmission submission) {
    Map<String, String> settings = submission.settings();
    JobSettings jobSettings =
        new JobSettings(
            submission.principal(),
            submission.key(),
            PlannerMode.valueOf(settings.getOrDefault(PLANNER, "aware").toUpperCase(Locale.ROOT)),
            Boolean.parseBoolean(settings.getOrDefault(BROADCAST, "true")),
            Boolean.parseBoolean(settings.getOrDefault(SECOND_LAYOUTS, "true")),
            TransformationMode.valueOf(
                settings.getOrDefault(TRANSFORMATIONS, "on").toUpperCase(Locale.ROOT)),
            IncrementalMode.valueOf(
                settings.getOrDefault(INCREMENTAL, "on").toUpperCase(Locale.ROOT)),
            settings.getOrDefault(ENGINE, JobSettings.NATIVE),
            submission.scope().orElse(SessionScope.NONE),
            resolutionIn(settings),
            SqlTimeZone.ofSetting(settings.getOrDefault(TIME_ZONE, "")),
            Optional.ofNullable(settings.get(TIMEOUT_MILLIS))
                .map(millis -> Duration.ofMillis(Long.parseLong(millis))),
            urgencyOf(submission),
            ReceiptRequest.of(submission),
            StepMoment.of(submission),
            submission.queryTag());
    List<ParameterValue> parameters =
        ParameterValue.describedAs(
            KeyContext.describedTypesOf(submission.fingerprint(), submission.text())
                .orElse(List.of()),
            submission.parameters().stream().map(JobSubmissionCodec::decode).toList());
    // An unsound query must fail in an attempt, where failures are recorded.
    return new StatementRequest(
        jobSettings,
        jobSettings
            .timeZone()
            .apply(
                () ->
                    StatementParser.resolve(
                        StatementParser.parseLazily(submission.text()).getFirst(),
                        jobSettings.resolution())),
        parameters,
        Duration.ZERO);
  }

  /**
   * The catalog keeps the fingerprint, so a password enters it only as a slow hash. The salt is the
   * same whenever a user sends one statement under one key, and differs otherwise.
   *
   * @param cluster a text that nobody outside the cluster can know, so that guesses cannot be
   *     hashed beforehand
   */
  public static Optional<HashCode> passwordDigest(StatementRequest request, String cluster) {
    JobSettings jobSettings = request.jobSettings();
    if (jobSettings.key().isEmpty()
        || !(request.statement() instanceof SqlStatement.Administer statement)) {
      return Optional.empty();
    }
    byte[] salt =
        Hashing.sha256()
            .newHasher()
            .putUnencodedChars(cluster)
            .putLong(jobSettings.user().since())
            .putUnencodedChars(
                String.join(
                    "\0", jobSettings.user().name(), jobSettings.key().get(), statement.text()))
            .hash()
            .asBytes();
    return statement
        .password()
        .map(password -> Hashing.sha256().hashUnencodedChars(password.slowHash(salt)));
  }

  private static JobSubmission submission(
      JobSettings jobSettings,
      String text,
      List<String> parameters,
      Supplier<SubmissionFingerprint> fingerprint,
      Optional<String> target,
      Optional<SqlStatement> statement,
      CoordinatorId coordinator) {
    return new JobSubmission(
            UUID.randomUUID().toString(),
            coordinator,
            jobSettings.key(),
            jobSettings.key().isPresent() ? fingerprint.get() : SubmissionFingerprint.NONE,
            jobSettings.user().name(),
            jobSettings.user().since(),
            text,
            parameters,
            false,
            settings(jobSettings, statement),
            target,
            Optional.of(jobSettings.scope()).filter(scope -> !scope.equals(SessionScope.NONE)))
        .within(JobSubmission.MAX_CHARS);
  }

  /** It covers the parameters' values. Their {@link DeclaredTypes} are kept apart. */
  private static Optional<String> dataDigest(List<String> parameters, Optional<HashCode> input) {
    Hasher data = Hashing.sha256().newHasher();
    for (String parameter : parameters) {
      Optional<String> value = valueOf(parameter);
      data.putInt(value.map(String::length).orElse(-1)).putUnencodedChars(value.orElse(""));
    }
    input.ifPresent(digest -> data.putBytes(digest.asBytes()));
    return parameters.isEmpty() && input.isEmpty()
        ? Optional.empty()
        : Optional.of(shortened(data.hash()));
  }

  /**
   * 96 bits are plenty to tell two sendings of one user's key apart, and the catalog keeps many.
   */
  private static String shortened(HashCode digest) {
    return BaseEncoding.base64().encode(digest.asBytes(), 0, 12);
  }

  private static Map<String, String> settings(
      JobSettings jobSettings, Optional<SqlStatement> statement) {
    Map<String, String> settings =
        new HashMap<>(
            Map.of(
                PLANNER,
                jobSettings.planner().name().toLowerCase(Locale.ROOT),
                BROADCAST,
                Boolean.toString(jobSettings.broadcast()),
                SECOND_LAYOUTS,
                Boolean.toString(jobSettings.secondLayouts()),
                TRANSFORMATIONS,
                jobSettings.transformations().name().toLowerCase(Locale.ROOT),
                ENGINE,
                jobSettings.engine()));
    jobSettings.user().role().ifPresent(role -> settings.put(JobSubmission.ROLE, role));
    if (!jobSettings.queryTag().isEmpty()) {
      settings.put(JobSubmission.QUERY_TAG, jobSettings.queryTag());
    }
    if (jobSettings.incremental() != IncrementalMode.ON) {
      settings.put(INCREMENTAL, jobSettings.incremental().name().toLowerCase(Locale.ROOT));
    }
    if (!jobSettings.timeZone().equals(SqlTimeZone.UTC)) {
      settings.put(TIME_ZONE, jobSettings.timeZone().name());
    }
    if (!statement.map(StatementRequest::isJob).orElse(true)) {
      settings.put(JobSubmission.UNLISTED, "true");
    }
    if (statement.filter(SqlStatement::writesOutside).isPresent()) {
      settings.put(JobSubmission.WRITES_OUTSIDE, "true");
    }
    jobSettings
        .timeout()
        .ifPresent(time -> settings.put(TIMEOUT_MILLIS, Long.toString(time.toMillis())));
    if (jobSettings.urgency().priority() != JobPriority.NORMAL) {
      settings.put(PRIORITY, jobSettings.urgency().priority().setting());
    }
    jobSettings.urgency().deadline().ifPresent(at -> settings.put(DEADLINE, at.toString()));
    jobSettings.moment().ifPresent(it -> settings.put(StepMoment.SETTING, it.toString()));
    if (jobSettings.receipt().isPresent()) {
      settings.put(ReceiptRequest.SETTING, jobSettings.receipt().get().toString());
      statement
          .map(StatementExtents::of)
          .ifPresent(extent -> settings.put(ReceiptRequest.EXTENT_SETTING, extent.toString()));
      statement
          .map(StatementExtents::templatesOf)
          .filter(names -> !names.isEmpty())
          .ifPresent(
              names -> settings.put(ReceiptRequest.TEMPLATES_SETTING, String.join("\0", names)));
    }
    NameResolution resolution = jobSettings.resolution();
    NameSearch search = resolution.search();
    if (!search.equals(NameSearch.NONE)) {
      settings.put(SEARCH_PATH, String.join(".", search.path()));
      settings.put(SEARCHED_NAMES, String.join(".", search.names()));
      search.filled().ifPresent(name -> settings.put(FILLED_NAME, name));
    }
    resolution
        .pastPoints()
        .forEach((words, point) -> settings.put(AS_OF + words, point.toString()));
    if (!resolution.isAllPublic()) {
      settings.put(CURRENT_SCHEMA, resolution.currentSchema().orElse(""));
      resolution.schemas().forEach((name, schema) -> settings.put(SCHEMA_OF + name, schema));
    }
    return settings;
  }

  private static NameResolution resolutionIn(Map<String, String> settings) {
    return new NameResolution(
        after(SCHEMA_OF, settings),
        Optional.of(settings.getOrDefault(CURRENT_SCHEMA, ObjectNames.PUBLIC_SCHEMA))
            .filter(schema -> !schema.isEmpty()),
        new NameSearch(
            namesIn(settings, SEARCH_PATH),
            namesIn(settings, SEARCHED_NAMES),
            Optional.ofNullable(settings.get(FILLED_NAME))),
        Maps.transformValues(after(AS_OF, settings), Long::valueOf));
  }

  private static Map<String, String> after(String prefix, Map<String, String> settings) {
    return settings.entrySet().stream()
        .filter(setting -> setting.getKey().startsWith(prefix))
        .collect(
            Collectors.toMap(
                setting -> setting.getKey().substring(prefix.length()), Map.Entry::getValue));
  }

  /** They are joined by dots, which no name has. */
  private static List<String> namesIn(Map<String, String> settings, String setting) {
    return Splitter.on('.').omitEmptyStrings().splitToList(settings.getOrDefault(setting, ""));
  }

  /** The type, if it has one, and then "=" and the text, unless it is NULL. */
  private static String encode(ParameterValue parameter) {
    return switch (parameter) {
      case ParameterValue.Untyped(Optional<String> text) ->
          text.map(value -> "=" + value).orElse("");
      case ParameterValue.Described(PgType _, String text) -> "=" + text;
      case ParameterValue.Text(String text) -> PLAIN_TEXT + "=" + text;
      case ParameterValue.Padded(String text) -> PADDED_TEXT + "=" + text;
      case ParameterValue.TypedArray(PgType type, String text) -> type + "=" + text;
      case ParameterValue.Typed(Literal(Value.Null _, ArrayType type)) ->
          PgType.of(type).toString();
      case ParameterValue.Typed(Literal(Value value, DataType type)) ->
          "%s,%d,%d%s"
              .formatted(
                  type.kind(),
                  type.precision(),
                  type.scale(),
                  value instanceof Value.Null ? "" : "=" + ValueTextFormat.format(type, value));
    };
  }

  private static ParameterValue decode(String encoded) {
    String declared = encoded.split("=", 2)[0];
    Optional<String> text = valueOf(encoded);
    if (declared.isEmpty()) {
      return new ParameterValue.Untyped(text);
    }
    if (declared.equals(PLAIN_TEXT)) {
      return new ParameterValue.Text(text.orElseThrow());
    }
    if (declared.equals(PADDED_TEXT)) {
      return new ParameterValue.Padded(text.orElseThrow());
    }
    if (declared.endsWith("[]")) {
      PgType array = PgType.parse(TokenCursor.of(declared));
      return text.isPresent()
          ? new ParameterValue.TypedArray(array, text.get())
          : new ParameterValue.Typed(Literal.nullOf(new ArrayType(array.element().dataType())));
    }
    String[] parts = declared.split(",", 3);
    DataType type =
        DataType.of(
            DataType.Kind.valueOf(parts[0]),
            Integer.parseInt(parts[1]),
            Integer.parseInt(parts[2]));
    return new ParameterValue.Typed(
        new Literal(
            text.map(value -> ValueTextFormat.parse(type, value)).orElse(Value.NULL), type));
  }

  private static Optional<String> valueOf(String encoded) {
    return Stream.of(encoded.split("=", 2)).skip(1).findFirst();
  }
}
