package io.stowage.sql.reference;

import io.stowage.model.expr.FunctionCall;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;

/** Functions of DATEs and TIMESTAMPs, through java.time. */
final class ReferenceDateTimeFunctions {
  private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();

  private ReferenceDateTimeFunctions() {}

  static Value apply(FunctionCall call, List<Value> values) {
    Value first = values.getFirst();
    Value last = values.getLast();
    DataType lastType = call.arguments().getLast().type();
    return switch (call.function()) {
      case ADD_DAYS, ADD_MICROS ->
          new Value.Whole(
              ReferenceNumericFunctions.whole(first) + ReferenceNumericFunctions.whole(last));
      case DIFFERENCE ->
          new Value.Whole(
              ReferenceNumericFunctions.whole(first) - ReferenceNumericFunctions.whole(last));
      case ADD_MONTHS ->
          valueOf(
              timeOf(first, call.type()).plusMonths(ReferenceNumericFunctions.whole(last)),
              call.type());
      case EXTRACT ->
          ReferenceNumericFunctions.fit(
              extract(ReferenceTextFunctions.text(first), timeOf(last, lastType)), call.type());
      case DATE_TRUNC ->
          valueOf(
              truncate(ReferenceTextFunctions.text(first), timeOf(last, lastType)), call.type());
      case MAKE_DATE -> {
        int[] parts =
            values.stream()
                .mapToInt(value -> (int) ReferenceNumericFunctions.whole(value))
                .toArray();
        yield new Value.Whole(LocalDate.of(parts[0], parts[1], parts[2]).toEpochDay());
      }
      case TO_CHAR ->
          new Value.Text(
              format(ReferenceTextFunctions.text(last)).format(timeOf(first, DataType.TIMESTAMP)));
      default -> throw new AssertionError(call + " takes no times");
    };
  }

  static LocalDateTime timeOf(Value value, DataType type) {
    return EPOCH.plus(
        ReferenceNumericFunctions.whole(value),
        type.equals(DataType.DATE) ? ChronoUnit.DAYS : ChronoUnit.MICROS);
  }

  static Value valueOf(LocalDateTime time, DataType type) {
    return new Value.Whole(
        type.equals(DataType.DATE)
            ? time.toLocalDate().toEpochDay()
            : ChronoUnit.MICROS.between(EPOCH, time));
  }

  private static BigDecimal extract(String field, LocalDateTime time) {
    long micros = ChronoUnit.MICROS.between(time.truncatedTo(ChronoUnit.MINUTES), time);
    return switch (field) {
      case "epoch" -> BigDecimal.valueOf(ChronoUnit.MICROS.between(EPOCH, time), 6);
      case "second" -> BigDecimal.valueOf(micros, 6);
      default -> BigDecimal.valueOf(wholeField(field, time));
    };
  }

  private static int wholeField(String field, LocalDateTime time) {
    return switch (field) {
      case "year" -> time.getYear();
      case "isoyear" -> time.get(IsoFields.WEEK_BASED_YEAR);
      case "quarter" -> time.get(IsoFields.QUARTER_OF_YEAR);
      case "month" -> time.getMonthValue();
      case "week" -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "day" -> time.getDayOfMonth();
      case "doy" -> time.getDayOfYear();
      case "dow" -> time.getDayOfWeek().getValue() % 7;
      case "isodow" -> time.getDayOfWeek().getValue();
      case "hour" -> time.getHour();
      case "minute" -> time.getMinute();
      default -> throw new UnsupportedOperationException("the reference cannot extract " + field);
    };
  }

  private static LocalDateTime truncate(String field, LocalDateTime time) {
    LocalDateTime day = time.truncatedTo(ChronoUnit.DAYS);
    return switch (field) {
      case "year" -> day.withDayOfYear(1);
      case "quarter" -> day.with(IsoFields.DAY_OF_QUARTER, 1);
      case "month" -> day.withDayOfMonth(1);
      case "week" -> day.minusDays(day.getDayOfWeek().getValue() - 1L);
      default -> time.truncatedTo(ChronoUnit.valueOf(field.toUpperCase(Locale.ROOT) + "S"));
    };
  }

  private static DateTimeFormatter format(String pattern) {
    String date = pattern.replace("YYYY", "uuuu").replace("DD", "dd");
    return DateTimeFormatter.ofPattern(
        date.replace("HH24", "HH").replace("MI", "mm").replace("SS", "ss"), Locale.ROOT);
  }
}
