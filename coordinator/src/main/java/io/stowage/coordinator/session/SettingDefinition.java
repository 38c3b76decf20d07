package io.stowage.coordinator.session;

import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A setting that SET and SHOW know.
 *
 * @param reported whether PostgreSQL tells clients its value without being asked
 * @param canonical gives the value as it is stored, or empty if the text is not acceptable
 * @param expected describes the acceptable values, for error messages
 */
record SettingDefinition(
    String name,
    String initial,
    boolean reported,
    Function<String, Optional<String>> canonical,
    String expected) {
  private static final int MOST_TAG_CHARS = 256;
  private static final Pattern TIME = Pattern.compile("(\\d{1,9}) *(ms|s|min|h|)");

  // The planners blind and naive gain no speed, and are there to compare with: in the demo, blind
  // shuffled 50.7 MB where aware shuffled 14.1. Choose one to measure what the layouts save, or to
  // check an answer by another plan. See journal/baseline.md.
  static final SettingDefinition PLANNER = oneOf("planner", "aware", "blind", "naive");
  static final SettingDefinition BROADCAST = flag("broadcast", "on");
  static final SettingDefinition SECOND_LAYOUTS = flag("second_layouts", "on");
  // "always" applies the rules also where they do not pay, as on tiny tables: it reached even the
  // rarest rule in 167 of 4,000 fuzzed jobs. It is off because it ignores costs, so turn it on only
  // in tests. See journal/transformation-rules.md.
  static final SettingDefinition TRANSFORMATIONS =
      oneOf("transformations", "on", "off", "unbounded", "always");
  // "always" patches an output also where a full run costs less, so that tests reach patches on
  // tiny
  // tables. It gains no speed, so turn it on only there. See journal/patched-outputs.md.
  static final SettingDefinition INCREMENTAL = oneOf("incremental", "on", "off", "always");
  static final SettingDefinition ROLE = free("role", "none");
  static final SettingDefinition JOB_KEY = free("job_key", "");
  static final SettingDefinition JOB_KEY_SCOPE = oneOf("job_key_scope", "transaction", "batch");
  static final SettingDefinition JOB_RECEIPT =
      new SettingDefinition(
          ReceiptRequest.SETTING,
          "",
          false,
          text ->
              Optional.of(text)
                  .filter(_ -> text.isEmpty() || ReceiptRequest.parse(text).isPresent()),
          "what stowage run gives it");
  static final SettingDefinition JOB_REPEATS =
      new SettingDefinition(
          StepMoment.REPEAT_SETTING,
          "",
          false,
          text -> Optional.of(text).filter(_ -> text.matches("|\\d{1,18}/\\d{1,18}")),
          "what stowage run gives it");
  static final SettingDefinition QUERY_TAG =
      new SettingDefinition(
          JobSubmission.QUERY_TAG,
          "",
          false,
          text -> Optional.of(text).filter(_ -> text.length() <= MOST_TAG_CHARS),
          "up to %d characters".formatted(MOST_TAG_CHARS));
  static final SettingDefinition PRIORITY = oneOf("priority", "normal", "low", "high");
  static final SettingDefinition DEADLINE =
      new SettingDefinition(
          "deadline", "", false, SettingDefinition::deadline, "a finite TIMESTAMPTZ");
  static final SettingDefinition SEARCH_PATH = free("search_path", "public");
  static final SettingDefinition ENGINE = oneOf("engine", JobSettings.NATIVE);
  static final SettingDefinition TIME_ZONE =
      new SettingDefinition(
          "TimeZone",
          SqlTimeZone.UTC.name(),
          true,
          SettingDefinition::timeZone,
          "the name of a zone");
  // A timeout ends a runaway statement, and freed the cluster within 21 to 514 ms. It is off, as in
  // PostgreSQL, because a batch job may rightly run for hours. Set it where you know how long a
  // statement may take. See journal/bounded-memory.md.
  static final SettingDefinition TIMEOUT =
      new SettingDefinition(
          "statement_timeout", "0", false, SettingDefinition::milliseconds, "a time such as 30s");

  // This timeout frees the old files that a forgotten transaction keeps; how much was not measured.
  // It is off, as in PostgreSQL, because it ends the connection and loses the transaction's work.
  // Set it for interactive clients. See journal/bugs/outcome-modes-ignored.md.
  static final SettingDefinition IDLE_TIMEOUT =
      new SettingDefinition(
          "idle_in_transaction_session_timeout",
          "0",
          false,
          SettingDefinition::milliseconds,
          "a time such as 30s");
  static final SettingDefinition ISOLATION = isolation("transaction_isolation");
  static final SettingDefinition DEFAULT_ISOLATION = isolation("default_transaction_isolation");
  // On, these two refuse writes, in one transaction or in all of a session's; no gain in speed was
  // measured. They are off, as in PostgreSQL, because jobs write. Turn them on to guard a session
  // that should only read. See journal/bugs/outcome-modes-ignored.md.
  static final SettingDefinition READ_ONLY = flag("transaction_read_only", "off");
  static final SettingDefinition DEFAULT_READ_ONLY = flag("default_transaction_read_only", "off");

  /** The modes of one transaction, each with the setting that gives its value at the start. */
  static final Map<SettingDefinition, SettingDefinition> DEFAULTS_OF_MODES =
      Map.of(ISOLATION, DEFAULT_ISOLATION, READ_ONLY, DEFAULT_READ_ONLY);

  /** Stowage's own settings, and those that drivers send or ask for. The latter have no effect. */
  static final List<SettingDefinition> ALL =
      List.of(
          PLANNER,
          BROADCAST,
          SECOND_LAYOUTS,
          TRANSFORMATIONS,
          INCREMENTAL,
          ROLE,
          JOB_KEY,
          JOB_RECEIPT,
          JOB_REPEATS,
          JOB_KEY_SCOPE,
          QUERY_TAG,
          PRIORITY,
          DEADLINE,
          ENGINE,
          TIMEOUT,
          fixed("server_version", "16.0", "16\\.0").reportedToClient(),
          fixed("server_version_num", "160000", "160000"),
          fixed("server_encoding", "UTF8", "utf-?8").reportedToClient(),
          fixed("client_encoding", "UTF8", "'?(utf-?8|unicode|sql_ascii|auto)'?")
              .reportedToClient(),
          fixed("DateStyle", "ISO, MDY", "iso.*").reportedToClient(),
          fixed("integer_datetimes", "on", "on").reportedToClient(),
          fixed("standard_conforming_strings", "on", "on|true").reportedToClient(),
          fixed("max_identifier_length", "63", "63"),
          fixed("max_index_keys", "32", "32"),
          fixed("lc_collate", "C", "c"),
          fixed("lc_ctype", "C", "c"),
          fixed("password_encryption", "scram-sha-256", "scram-sha-256"),
          TIME_ZONE,
          fixed("IntervalStyle", "postgres", "postgres").reportedToClient(),
          free("application_name", "").reportedToClient(),
          // Any of these asks for the shortest text that reads back exactly.
          oneOf("extra_float_digits", "1", "2", "3"),
          SEARCH_PATH,
          free("client_min_messages", "notice"),
          fixed("bytea_output", "hex", "hex"),
          // These two are off and gain nothing when on, so there is never a reason to set them.
          // They are accepted because clients send them. No journal entry covers them.
          free("lock_timeout", "0"),
          flag("jit", "off"),
          IDLE_TIMEOUT,
          ISOLATION,
          DEFAULT_ISOLATION,
          READ_ONLY,
          DEFAULT_READ_ONLY);

  static SettingDefinition named(String name) {
    return ALL.stream()
        .filter(setting -> setting.name.equalsIgnoreCase(name))
        .findFirst()
        .or(() -> TuningSettings.find(name))
        .or(
            () ->
                Optional.of(free(name.toLowerCase(Locale.ROOT), ""))
                    .filter(SettingDefinition::isClientsOwn))
        .orElseThrow(() -> unknown(name));
  }

  static StowageException unknown(String name) {
    return new StowageException(
        SqlState.UNDEFINED_OBJECT,
        "there is no setting \"%s\"; SHOW ALL lists them".formatted(name));
  }

  /** A name with a dot in it is the client's own, and may hold anything. */
  boolean isClientsOwn() {
    return name.contains(".");
  }

  String accept(String value) {
    return canonical
        .apply(value)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s cannot be \"%s\"; it takes %s".formatted(name, value, expected)));
  }

  private SettingDefinition reportedToClient() {
    return new SettingDefinition(name, initial, true, canonical, expected);
  }

  static SettingDefinition free(String name, String initial) {
    return new SettingDefinition(name, initial, false, Optional::of, "any text");
  }

  private static SettingDefinition fixed(String name, String value, String spellings) {
    return new SettingDefinition(
        name,
        value,
        false,
        text -> lower(text).matches(spellings) ? Optional.of(value) : Optional.empty(),
        "only " + value);
  }

  private static SettingDefinition oneOf(String name, String... values) {
    return new SettingDefinition(
        name,
        values[0],
        false,
        text -> Optional.of(lower(text)).filter(List.of(values)::contains),
        String.join(" or ", values));
  }

  static SettingDefinition flag(String name, String initial) {
    return new SettingDefinition(
        name,
        initial,
        false,
        text ->
            switch (lower(text)) {
              case "on", "true", "yes", "1" -> Optional.of("on");
              case "off", "false", "no", "0" -> Optional.of("off");
              default -> Optional.empty();
            },
        "on or off");
  }

  private static SettingDefinition isolation(String name) {
    return new SettingDefinition(
        name, "read committed", false, SettingDefinition::isolationLevel, "read committed");
  }

  /** As in PostgreSQL, READ UNCOMMITTED is accepted and acts as READ COMMITTED. */
  private static Optional<String> isolationLevel(String text) {
    if (lower(text).equals("serializable")) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the isolation level %s is not supported; use READ COMMITTED, or REPEATABLE READ for a transaction that only reads"
              .formatted(text.toUpperCase(Locale.ROOT)));
    }
    return Optional.of(lower(text))
        .filter(level -> level.matches("read (un)?committed|repeatable read"));
  }

  /** A number is hours east of Greenwich. */
  private static Optional<String> timeZone(String text) {
    SqlTimeZone zone =
        text.matches("[+-]?\\d\\d?(\\.\\d{1,9})?")
            ? SqlTimeZone.ofOffset(Math.round(Double.parseDouble(text) * 3600))
            : SqlTimeZone.ofSetting(text);
    return Optional.of(zone.name());
  }

  /** It is stored with its offset, so that a later change of time zone does not move it. */
  private static Optional<String> deadline(String text) {
    return text.isEmpty()
        ? Optional.of(text)
        : Optional.of(
                ValueTextFormat.format(
                    DataType.TIMESTAMPTZ, ValueTextFormat.parse(DataType.TIMESTAMPTZ, text)))
            .filter(stored -> !stored.endsWith("infinity"));
  }

  /** The meaning of a stored deadline. */
  static Optional<Instant> instantOf(String stored) {
    return !stored.isEmpty()
            && ValueTextFormat.parse(DataType.TIMESTAMPTZ, stored)
                instanceof Value.Whole(long micros)
        ? Optional.of(Instant.EPOCH.plus(micros, ChronoUnit.MICROS))
        : Optional.empty();
  }

  private static Optional<String> milliseconds(String text) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      return Optional.empty();
    }
    long unit =
        switch (time.group(2)) {
          case "s" -> 1000;
          case "min" -> 60_000;
          case "h" -> 3_600_000;
          default -> 1;
        };
    return Optional.of(Long.toString(Long.parseLong(time.group(1)) * unit));
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
