package io.stowage.coordinator.session;

import io.stowage.coordinator.order.Terms;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.model.access.Principal;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.optimizer.Planner;
import io.stowage.sql.statement.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The values that one session has given to settings. */
final class SessionSettings {
  private static final int MOST_SETTINGS = 200;
  private static final int MOST_CHARS = 4096;

  private final Map<String, String> values = new HashMap<>();

  void set(String name, String value) {
    if (values.size() >= MOST_SETTINGS || name.length() + value.length() > MOST_CHARS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have %d settings of %d characters; RESET some, or shorten this one"
              .formatted(MOST_SETTINGS, MOST_CHARS));
    }
    Setting setting = Setting.named(name);
    values.put(setting.name(), setting.accept(value));
  }

  /** Resets one setting, or all of them if no name is given. */
  void reset(Optional<String> name) {
    name.ifPresentOrElse(one -> values.remove(Setting.named(one).name()), values::clear);
  }

  static List<Field> fields(Statement.ShowSetting show) {
    return show.name()
        .map(name -> Stream.of(Setting.named(name).name()))
        .orElseGet(() -> Stream.of("name", "setting"))
        .map(name -> new Field(name, DataType.TEXT))
        .toList();
  }

  RowStream show(Statement.ShowSetting show) {
    Stream<Stream<String>> rows =
        show.name()
            .map(name -> Stream.of(Stream.of(get(Setting.named(name)))))
            .orElseGet(
                () -> Setting.ALL.stream().map(setting -> Stream.of(setting.name(), get(setting))));
    return RowStream.of(
        fields(show), rows.map(row -> row.<Value>map(Value.Text::new).toList()).toList());
  }

  Map<String, String> reported() {
    return Setting.ALL.stream()
        .filter(Setting::reported)
        .collect(Collectors.toMap(Setting::name, this::get));
  }

  Optional<Duration> timeout() {
    return Optional.of(Duration.ofMillis(Long.parseLong(get(Setting.TIMEOUT))))
        .filter(Duration::isPositive);
  }

  /** The settings for the next statement. A job consumes the job key. */
  Terms take(Principal user, boolean isJob) {
    Optional<String> key =
        Optional.ofNullable(isJob ? values.remove(Setting.JOB_KEY.name()) : null);
    return new Terms(
        user,
        key.filter(text -> !text.isEmpty()),
        Planner.valueOf(get(Setting.PLANNER).toUpperCase(Locale.ROOT)),
        get(Setting.BROADCAST).equals("on"),
        get(Setting.ENGINE));
  }

  private String get(Setting setting) {
    return values.getOrDefault(setting.name(), setting.initial());
  }
}
