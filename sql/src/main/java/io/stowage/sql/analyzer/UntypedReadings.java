package io.stowage.sql.analyzer;

import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.typing.BoundExpression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Notes the types that binding gives to parameters and quoted strings, which have none of their
 * own. PostgreSQL settles these once, so in {@code day = $1 AND at = $1} the second {@code $1} is a
 * DATE too. But it has settled nothing yet in {@code VALUES ($1, $1)}, and refuses that for a DATE
 * and a TIMESTAMP. Here each of these columns reads the whole value.
 */
public final class UntypedReadings {
  private record Reading(int parameter, PgType type, boolean isWritten, int row) {}

  private static final Set<PgBaseType> TEXTS =
      Set.of(PgBaseType.TEXT, PgBaseType.VARCHAR, PgBaseType.BPCHAR, PgBaseType.NAME);

  private final boolean notesInstants;

  /** In the order in which PostgreSQL would have made them. */
  private final List<Reading> readings = new ArrayList<>();

  /** The parameters that a write has read as more than one type, before any was settled. */
  private final Set<Integer> unsettled = new HashSet<>();

  /** Each parameter's first reading in the order of binding. */
  private final Map<Integer, Reading> earliest = new HashMap<>();

  /** The parameters that were a select list's output only after a use had given them a type. */
  private final Set<Integer> typedOutputs = new HashSet<>();

  private boolean isWriting;
  private int row;

  /** The type of each string that was read as a date or a time. */
  private final Map<SqlToken, PgType> times =
      new TreeMap<>(Comparator.comparingInt(SqlToken::start));

  /** The latest type of each string, by its start. */
  private final Map<Integer, PgType> strings = new HashMap<>();

  public UntypedReadings(boolean notesInstants) {
    this.notesInstants = notesInstants;
  }

  /** A parameter, counted from 0, whose readings are noted. */
  public BoundExpression.Untyped parameter(int index, Optional<String> text) {
    return new BoundExpression.Untyped(
        text, Optional.of(type -> note(new Reading(index, type, isWriting, row))));
  }

  private void note(Reading reading) {
    readings.add(reading);
    earliest.putIfAbsent(reading.parameter(), reading);
  }

  /**
   * The type that each parameter was first read as. One that is written as several is a TEXT, since
   * a driver cuts its value to the type that it is told; only not to an integer.
   */
  public Map<Integer, PgType> firstTypes() {
    Map<Integer, PgType> first = firstReadings();
    first.replaceAll(
        (parameter, type) ->
            type.base() == PgBaseType.UNKNOWN
                    || (unsettled.contains(parameter) && !type.dataType().isInteger())
                ? PgBaseType.TEXT.type()
                : type);
    return first;
  }

  private Map<Integer, PgType> firstReadings() {
    Map<Integer, PgType> first = new HashMap<>();
    readings.forEach(reading -> first.putIfAbsent(reading.parameter(), reading.type()));
    return first;
  }

  /** The first types that change a parameter's value, where it was later read as another. */
  public Map<Integer, PgType> firstTypesThatWereLeft() {
    Map<Integer, PgType> first = firstReadings();
    Map<Integer, PgType> left = new HashMap<>();
    for (Reading reading : readings) {
      PgType type = first.getOrDefault(reading.parameter(), reading.type());
      if (isLeft(type, reading)) {
        left.put(reading.parameter(), type);
      }
    }
    left.keySet().removeAll(unsettled);
    return left;
  }

  /** Converts a value to its column's type. */
  <T> T writing(Supplier<T> conversion) {
    isWriting = true;
    try {
      return conversion.get();
    } finally {
      isWriting = false;
    }
  }

  /** Ends a row of VALUES or a SET list, whose readings began at {@code start}. */
  void endRow(int start) {
    for (Reading reading : readings.subList(start, readings.size())) {
      Reading first = earliest.getOrDefault(reading.parameter(), reading);
      if (first.isWritten() && first.row() == row && isLeft(first.type(), reading)) {
        unsettled.add(reading.parameter());
      }
    }
    row++;
  }

  /**
   * Notes that a parameter is an output of a select list. The readings from {@code skipFrom} to
   * {@code skipTo} are those of the clauses that PostgreSQL analyses after that list.
   */
  void noteOutput(int parameter, int skipFrom, int skipTo) {
    for (int i = 0; i < readings.size(); i++) {
      if (readings.get(i).parameter() == parameter && (i < skipFrom || skipTo <= i)) {
        typedOutputs.add(parameter);
        return;
      }
    }
  }

  /** Converts the outputs of an INSERT's query, which have waited for their types until now. */
  public <T> T writingOutputs(Supplier<T> conversion) {
    int start = count();
    T converted = conversion.get();
    Map<Integer, PgType> first = firstReadings();
    for (Reading reading : readings.subList(start, readings.size())) {
      if (!typedOutputs.contains(reading.parameter())
          && isLeft(first.getOrDefault(reading.parameter(), reading.type()), reading)) {
        unsettled.add(reading.parameter());
      }
    }
    return converted;
  }

  private static boolean isLeft(PgType first, Reading later) {
    return isLeft(first, later.type());
  }

  /** Whether a text may have another value as the later type than by way of the first. */
  public static boolean isLeft(PgType first, PgType later) {
    return (!first.isArray() || later.isArray()) && differs(first.base(), later.base());
  }

  /** The types of text differ in their trailing spaces, but convert alike to other types. */
  private static boolean differs(PgBaseType first, PgBaseType later) {
    return first != later
        && (TEXTS.contains(first)
            ? TEXTS.contains(later)
            : first.dataType().kind() != DataType.Kind.TEXT);
  }

  /**
   * The statement's own strings that were read as a TIMESTAMPTZ or an array of those, in the order
   * of its text.
   */
  public List<SqlToken> instants() {
    return times.keySet().stream()
        .filter(string -> isInstant(Objects.requireNonNull(times.get(string))))
        .toList();
  }

  /** The DATE, TIMESTAMP or TIMESTAMPTZ, or the array of those, that a string was read as. */
  Optional<PgType> timeTypeOf(SqlToken string) {
    return Optional.ofNullable(times.get(string));
  }

  /** The type that a string was read as, without a length or a precision. */
  Optional<PgType> typeOf(SqlToken string) {
    return Optional.ofNullable(strings.get(string.start()));
  }

  static boolean isInstant(PgType type) {
    return type.base() == PgBaseType.TIMESTAMPTZ;
  }

  BoundExpression.Untyped string(SqlToken token, Optional<SqlTimeZone> zoneOfStoredSql) {
    return new BoundExpression.Untyped(
        Optional.of(token.value()),
        listenerFor(token).filter(_ -> zoneOfStoredSql.isEmpty()),
        zoneOfStoredSql);
  }

  /** What is to be told the type that one of the statement's strings is read as. */
  public Optional<Consumer<PgType>> listenerFor(SqlToken string) {
    return notesInstants ? Optional.of(new StringListener(string)) : Optional.empty();
  }

  int count() {
    return readings.size();
  }

  /** Takes back the readings since {@code start}, and returns what makes them again. */
  Runnable postpone(int start) {
    List<Reading> tail = readings.subList(start, readings.size());
    List<Reading> postponed = List.copyOf(tail);
    tail.clear();
    return () -> readings.addAll(postponed);
  }

  /** Has the readings since {@code later} count as made before those since {@code earlier}. */
  void reorder(int earlier, int later) {
    Collections.rotate(readings.subList(earlier, readings.size()), earlier - later);
  }

  /** All are equal, since equal strings are the same expression wherever they stand. */
  private final class StringListener implements Consumer<PgType> {
    private final SqlToken token;

    StringListener(SqlToken token) {
      this.token = token;
    }

    @Override
    public void accept(PgType type) {
      if (type.base() != PgBaseType.UNKNOWN) {
        strings.put(token.start(), type.withModifier(PgType.NO_MODIFIER));
      }
      if (type.base().dataType().isDateOrTime()) {
        times.merge(token, type, (earlier, later) -> isInstant(later) ? later : earlier);
      }
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof StringListener;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }
}
