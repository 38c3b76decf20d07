package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The values that one session has given to settings. */
final class SessionSettings {
  private static final int MOST_SETTINGS = 200;
  private static final int MOST_CHARS = 4096;

  private final Map<String, String> values = new HashMap<>();

  /** What the client sent when it connected, and so what RESET goes back to. */
  private final Map<String, String> atLogin = new HashMap<>();

  /** The values to return to if the transaction is rolled back, and if it is committed. */
  private record SavedValues(Map<String, String> atBegin, Map<String, String> withoutLocals) {}

  private Optional<SavedValues> saved = Optional.empty();

  /** A local value lasts until the transaction ends. */
  void set(String name, String value, boolean local) {
    if (values.size() >= MOST_SETTINGS || name.length() + value.length() > MOST_CHARS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have %d settings of %d characters; RESET some, or shorten this one"
              .formatted(MOST_SETTINGS, MOST_CHARS));
    }
    SettingDefinition setting = SettingDefinition.named(name);
    values.put(setting.name(), setting.accept(value));
    if (!local) {
      saved.ifPresent(own -> own.withoutLocals().put(setting.name(), get(setting)));
    }
  }

  /** A job key is for one job, and no RESET brings it back. */
  void setAtLogin(String name, String value) {
    set(name, value, false);
    SettingDefinition setting = SettingDefinition.named(name);
    if (!setting.equals(SettingDefinition.JOB_KEY)) {
      atLogin.put(setting.name(), get(setting));
    }
  }

  /** Resets one setting, or all of them if no name is given. */
  void reset(Optional<String> name) {
    Stream.concat(Stream.of(values), saved.stream().map(SavedValues::withoutLocals))
        .forEach(
            each ->
                name.ifPresentOrElse(
                    one -> each.remove(SettingDefinition.named(one).name()), each::clear));
  }

  void beginTransaction() {
    saved = Optional.of(new SavedValues(new HashMap<>(values), new HashMap<>(values)));
  }

  /** A job key that has been used does not come back. */
  void endTransaction(boolean committed) {
    saved.ifPresent(
        own -> {
          values.clear();
          values.putAll(committed ? own.withoutLocals() : own.atBegin());
        });
    saved = Optional.empty();
  }

  /** The schemas in which unqualified names are looked for, in order. */
  List<String> searchPath() {
    return Stream.of(get(SettingDefinition.SEARCH_PATH).split(","))
        .map(schema -> schema.strip().replaceAll("^\"|\"$", ""))
        .filter(schema -> !schema.isEmpty() && !schema.contains("."))
        .toList();
  }

  boolean hasKey() {
    return !get(SettingDefinition.JOB_KEY).isEmpty();
  }

  /** Consumes the job key. */
  Optional<String> takeKey() {
    Optional<String> key =
        Optional.of(get(SettingDefinition.JOB_KEY)).filter(own -> !own.isEmpty());
    reset(Optional.of(SettingDefinition.JOB_KEY.name()));
    saved.ifPresent(own -> own.atBegin().remove(SettingDefinition.JOB_KEY.name()));
    return key;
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
    all.putAll(values);
    SettingDefinition.ALL.forEach(setting -> all.put(setting.name(), get(setting)));
    return all;
  }

  Map<String, String> reported() {
    return SettingDefinition.ALL.stream()
        .filter(SettingDefinition::reported)
        .collect(Collectors.toMap(SettingDefinition::name, this::get));
  }

  SqlTimeZone timeZone() {
    return SqlTimeZone.ofSetting(get(SettingDefinition.TIME_ZONE));
  }

  Optional<Duration> timeout() {
    return Optional.of(Duration.ofMillis(Long.parseLong(get(SettingDefinition.TIMEOUT))))
        .filter(Duration::isPositive);
  }

  /** The settings for the next statement. A job consumes the job key. */
  JobSettings take(UserIdentity user, boolean isJob) {

    return new JobSettings(
        user,
        isJob ? takeKey() : Optional.empty(),
        PlannerMode.valueOf(get(SettingDefinition.PLANNER).toUpperCase(Locale.ROOT)),
        get(SettingDefinition.BROADCAST).equals("on"),
        get(SettingDefinition.SECOND_LAYOUTS).equals("on"),
        TransformationMode.valueOf(get(SettingDefinition.TRANSFORMATIONS).toUpperCase(Locale.ROOT)),
        get(SettingDefinition.ENGINE),
        SessionScope.NONE,
        NameResolution.PUBLIC,
        timeZone());
  }

  String get(SettingDefinition setting) {
    return values.getOrDefault(
        setting.name(), atLogin.getOrDefault(setting.name(), setting.initial()));
  }
}
