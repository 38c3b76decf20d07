package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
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

  void set(String name, String value) {
    if (values.size() >= MOST_SETTINGS || name.length() + value.length() > MOST_CHARS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have %d settings of %d characters; RESET some, or shorten this one"
              .formatted(MOST_SETTINGS, MOST_CHARS));
    }
    SettingDefinition setting = SettingDefinition.named(name);
    values.put(setting.name(), setting.accept(value));
  }

  /** A job key is for one job, and no RESET brings it back. */
  void setAtLogin(String name, String value) {
    set(name, value);
    SettingDefinition setting = SettingDefinition.named(name);
    if (!setting.equals(SettingDefinition.JOB_KEY)) {
      atLogin.put(setting.name(), get(setting));
    }
  }

  /** Resets one setting, or all of them if no name is given. */
  void reset(Optional<String> name) {
    name.ifPresentOrElse(one -> values.remove(SettingDefinition.named(one).name()), values::clear);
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

  Optional<Duration> timeout() {
    return Optional.of(Duration.ofMillis(Long.parseLong(get(SettingDefinition.TIMEOUT))))
        .filter(Duration::isPositive);
  }

  /** The settings for the next statement. A job consumes the job key. */
  JobSettings take(UserIdentity user, boolean isJob) {
    Optional<String> key =
        Optional.ofNullable(isJob ? values.remove(SettingDefinition.JOB_KEY.name()) : null);
    return new JobSettings(
        user,
        key.filter(text -> !text.isEmpty()),
        PlannerMode.valueOf(get(SettingDefinition.PLANNER).toUpperCase(Locale.ROOT)),
        get(SettingDefinition.BROADCAST).equals("on"),
        get(SettingDefinition.SECOND_LAYOUTS).equals("on"),
        TransformationMode.valueOf(get(SettingDefinition.TRANSFORMATIONS).toUpperCase(Locale.ROOT)),
        get(SettingDefinition.ENGINE));
  }

  String get(SettingDefinition setting) {
    return values.getOrDefault(
        setting.name(), atLogin.getOrDefault(setting.name(), setting.initial()));
  }
}
