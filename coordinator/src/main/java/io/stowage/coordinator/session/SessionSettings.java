package io.stowage.coordinator.session;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.request.IncrementalMode;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.scheduling.JobPriority;
import io.stowage.model.scheduling.JobUrgency;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The values that one session has given to settings. */
final class SessionSettings {
  private static final int MOST_SETTINGS = 200;
  private static final int MOST_CHARS = 4096;

  private Snapshot present = new Snapshot(Map.of(), Map.of());

  /** What the client sent when it connected, and so what RESET goes back to. */
  private final Map<String, String> atLogin = new HashMap<>();

  /**
   * The hashes of the names that the client has given to settings of its own. As in PostgreSQL,
   * those stay known when their values are gone. Once this is full, every such name counts as
   * known.
   */
  private final Set<Integer> ownNames = new HashSet<>();

  /**
   * The values at one moment, to which a rollback can return.
   *
   * @param lasting those that remain if the transaction is committed
   */
  record Snapshot(Map<String, String> values, Map<String, String> lasting) {
    /** Without a value, the setting is reset. */
    private Snapshot with(String name, Optional<String> value, boolean local) {
      return new Snapshot(with(values, name, value), local ? lasting : with(lasting, name, value));
    }

    private static Map<String, String> with(
        Map<String, String> values, String name, Optional<String> value) {
      Map<String, String> changed = new HashMap<>(values);
      changed.compute(name, (_, _) -> value.orElse(null));
      return Map.copyOf(changed);
    }

    /** About the memory that it takes. */
    long bytes() {
      return Stream.of(values, lasting)
          .flatMap(each -> each.entrySet().stream())
          .mapToLong(entry -> 32L + entry.getKey().length() + entry.getValue().length())
          .sum();
    }
  }

  /** The start of a transaction, which may be no more than one message. */
  private record Start(Snapshot settings, Instant time) {}

  private Optional<Start> start = Optional.empty();

  private LongConsumer requireRoom = _ -> {};

  private final Supplier<String> usersSearchPath;

  /** The user's own search path is asked for once, when it is first needed. */
  SessionSettings(Supplier<String> usersSearchPath) {
    this.usersSearchPath = Suppliers.memoize(usersSearchPath::get);
  }

  /** {@code check} is told by how many bytes the settings are about to grow, and may throw. */
  void beforeGrowing(LongConsumer check) {
    requireRoom = check;
  }

  /** About the memory that they take, with those to which a rollback would return. */
  long bytes() {
    return present.bytes() + start.map(own -> own.settings().bytes()).orElse(0L);
  }

  /** A local value lasts until the transaction ends. */
  void set(String name, String value, boolean local) {
    if (name.equals(SqlStatement.SetSetting.TRANSACTION)
        || name.equals(SqlStatement.SetSetting.CHARACTERISTICS)) {
      setModes(name.equals(SqlStatement.SetSetting.TRANSACTION) ? "" : "default_", value, local);
      return;
    }
    if (Math.max(present.values().size(), present.lasting().size()) >= MOST_SETTINGS
        || name.length() + value.length() > MOST_CHARS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have %d settings of %d characters; RESET some, or shorten this one"
              .formatted(MOST_SETTINGS, MOST_CHARS));
    }
    SettingDefinition setting = SettingDefinition.named(name);
    requireRoom.accept(2L * (name.length() + value.length()));
    change(setting, Optional.of(setting.accept(value)), local);
  }

  private void setModes(String prefix, String modes, boolean local) {
    for (String mode : Splitter.on(", ").omitEmptyStrings().split(modes)) {
      switch (mode) {
        case "read only" -> set(prefix + SettingDefinition.READ_ONLY.name(), "on", local);
        case "read write" -> set(prefix + SettingDefinition.READ_ONLY.name(), "off", local);
        default -> set(prefix + SettingDefinition.ISOLATION.name(), mode, local);
      }
    }
  }

  private void change(SettingDefinition setting, Optional<String> value, boolean isSaidLocal) {
    boolean local = isSaidLocal || SettingDefinition.DEFAULTS_OF_MODES.containsKey(setting);
    if (setting.isClientsOwn() && ownNames.size() < MOST_SETTINGS) {
      ownNames.add(setting.name().hashCode());
    }
    if (!local || start.isPresent()) {
      present = present.with(setting.name(), value, local);
    }
  }

  /** A job key is for one job, and no RESET brings it back. */
  void setAtLogin(String name, String value) {
    // No transaction is open yet, so a mode is meant for those to come.
    SettingDefinition given = SettingDefinition.named(name);
    SettingDefinition setting = SettingDefinition.DEFAULTS_OF_MODES.getOrDefault(given, given);
    set(setting.name(), value, false);
    if (!setting.equals(SettingDefinition.JOB_KEY)) {
      atLogin.put(setting.name(), get(setting));
    }
  }

  /** Resets one setting, or all of them if no name is given. */
  void reset(Optional<String> name, boolean local) {
    if (name.isPresent()) {
      change(SettingDefinition.named(name.get()), Optional.empty(), local);
    } else {
      Map<String, String> modes = new HashMap<>();
      SettingDefinition.DEFAULTS_OF_MODES
          .keySet()
          .forEach(mode -> modes.put(mode.name(), get(mode)));
      // As in PostgreSQL, the role stays.
      Predicate<String> isRole = SettingDefinition.ROLE.name()::equals;
      Map<String, String> kept = new HashMap<>(start.isPresent() ? modes : Map.of());
      kept.putAll(Maps.filterKeys(present.values(), isRole::test));
      present =
          new Snapshot(
              Map.copyOf(kept), Map.copyOf(Maps.filterKeys(present.lasting(), isRole::test)));
    }
  }

  /** Does nothing within a transaction. */
  void beginTransaction() {
    if (start.isEmpty()) {
      start = Optional.of(new Start(present, Instant.now()));
      SettingDefinition.DEFAULTS_OF_MODES.forEach(
          (mode, initial) -> change(mode, Optional.of(get(initial)), true));
    }
  }

  void endTransaction(boolean committed) {
    start.ifPresent(
        own ->
            present =
                committed ? new Snapshot(present.lasting(), present.lasting()) : own.settings());
    start = Optional.empty();
  }

  Optional<Instant> transactionStart() {
    return start.map(Start::time);
  }

  Snapshot snapshot() {
    return present;
  }

  /** The job key stays as it is, so that one which has been used does not come back. */
  void returnTo(Snapshot earlier) {
    String key = SettingDefinition.JOB_KEY.name();
    present = earlier.with(key, Optional.ofNullable(present.values().get(key)), false);
  }

  boolean isRepeatableRead() {
    return get(SettingDefinition.ISOLATION).equals("repeatable read");
  }

  boolean isReadOnly() {
    return get(SettingDefinition.READ_ONLY).equals("on");
  }

  /** The schemas in which unqualified names are looked for, in order. */
  List<String> searchPath() {
    return ObjectNames.schemasOfPath(get(SettingDefinition.SEARCH_PATH)).stream()
        .filter(schema -> !schema.contains("."))
        .toList();
  }

  boolean hasKey() {
    return key().isPresent();
  }

  /** The job key that waits for the next job. */
  Optional<String> key() {
    return Optional.of(get(SettingDefinition.JOB_KEY)).filter(own -> !own.isEmpty());
  }

  /** Consumes the job key. */
  Optional<String> takeKey() {
    Optional<String> key = key();
    if (key.isPresent()) {
      String name = SettingDefinition.JOB_KEY.name();
      present = present.with(name, Optional.empty(), false);
      start =
          start.map(
              own -> new Start(own.settings().with(name, Optional.empty(), false), own.time()));
    }
    return key;
  }

  /** Keeps a rollback from undoing what the transaction has set this to, unless that is local. */
  void keepThroughRollback(SettingDefinition setting) {
    Optional<String> value = Optional.ofNullable(present.lasting().get(setting.name()));
    start =
        start.map(own -> new Start(own.settings().with(setting.name(), value, false), own.time()));
  }

  static List<Field> fields(SqlStatement.ShowSetting show) {
    return show.name()
        .map(name -> Stream.of(SettingDefinition.named(name).name()))
        .orElseGet(() -> Stream.of("name", "setting"))
        .map(name -> new Field(name, DataType.TEXT))
        .toList();
  }

  ResultRowStream show(SqlStatement.ShowSetting show) {
    Stream<Stream<String>> rows =
        show.name()
            .map(name -> Stream.of(Stream.of(get(SettingDefinition.named(name)))))
            .orElseGet(
                () ->
                    SettingDefinition.ALL.stream()
                        .map(setting -> Stream.of(setting.name(), get(setting))));
    return ResultRowStream.of(
        fields(show), rows.map(row -> row.<Value>map(Value.Text::new).toList()).toList());
  }

  Map<String, String> all() {
    Map<String, String> all = new TreeMap<>(atLogin);
    all.putAll(present.values());
    SettingDefinition.ALL.forEach(setting -> all.put(setting.name(), get(setting)));
    return all;
  }

  boolean has(String name) {
    return all().keySet().stream().anyMatch(name::equalsIgnoreCase)
        || TuningSettings.find(name).isPresent()
        || ownNames.contains(name.toLowerCase(Locale.ROOT).hashCode());
  }

  Map<String, String> reported() {
    return SettingDefinition.ALL.stream()
        .filter(SettingDefinition::reported)
        .collect(Collectors.toMap(SettingDefinition::name, this::get));
  }

  SqlTimeZone timeZone() {
    return SqlTimeZone.ofSetting(get(SettingDefinition.TIME_ZONE));
  }

  /** The value of a setting that is a time, unless it is 0. */
  Optional<Duration> limit(SettingDefinition setting) {
    return Optional.of(Duration.ofMillis(Long.parseLong(get(setting))))
        .filter(Duration::isPositive);
  }

  /** The user, in the role that has been set. */
  UserIdentity actingAs(UserIdentity user) {
    return user.actingAs(role());
  }

  Optional<String> role() {
    return Optional.of(get(SettingDefinition.ROLE))
        .filter(role -> !role.equals(SettingDefinition.ROLE.initial()));
  }

  /** The settings for the next statement, without any job key. */
  JobSettings forJob(UserIdentity user) {

    return new JobSettings(
        actingAs(user),
        Optional.empty(),
        PlannerMode.valueOf(get(SettingDefinition.PLANNER).toUpperCase(Locale.ROOT)),
        get(SettingDefinition.BROADCAST).equals("on"),
        get(SettingDefinition.SECOND_LAYOUTS).equals("on"),
        TransformationMode.valueOf(get(SettingDefinition.TRANSFORMATIONS).toUpperCase(Locale.ROOT)),
        IncrementalMode.valueOf(get(SettingDefinition.INCREMENTAL).toUpperCase(Locale.ROOT)),
        get(SettingDefinition.ENGINE),
        SessionScope.NONE,
        NameResolution.PUBLIC,
        timeZone(),
        limit(SettingDefinition.TIMEOUT),
        new JobUrgency(
            JobPriority.ofSetting(get(SettingDefinition.PRIORITY)),
            SettingDefinition.instantOf(get(SettingDefinition.DEADLINE))),
        ReceiptRequest.parse(get(SettingDefinition.JOB_RECEIPT)),
        Optional.empty(),
        get(SettingDefinition.QUERY_TAG));
  }

  String get(SettingDefinition setting) {
    String value = present.values().get(setting.name());
    if (value != null) {
      return value;
    }
    if (setting.isClientsOwn()
        && ownNames.size() < MOST_SETTINGS
        && !ownNames.contains(setting.name().hashCode())) {
      throw SettingDefinition.unknown(setting.name());
    }
    if (setting.equals(SettingDefinition.SEARCH_PATH) && !atLogin.containsKey(setting.name())) {
      return usersSearchPath.get();
    }
    SettingDefinition initial = SettingDefinition.DEFAULTS_OF_MODES.get(setting);
    return initial != null ? get(initial) : atLogin.getOrDefault(setting.name(), setting.initial());
  }
}
