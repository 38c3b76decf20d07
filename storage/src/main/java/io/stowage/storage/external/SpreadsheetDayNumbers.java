package io.stowage.storage.external;

import java.time.LocalDateTime;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The numbers that a spreadsheet saves for dates that have lost their format: 46085 is 4 March
 * 2026.
 */
final class SpreadsheetDayNumbers {
  private static final LocalDateTime ZERO = LocalDateTime.of(1899, 12, 30, 0, 0);
  private static final int DIGITS = 5;
  private static final Pattern NUMBER = Pattern.compile("[1-9]\\d{4}([.,]\\d{1,20})?");
  private static final Pattern NAME_OF_DATES =
      Pattern.compile(
          "(?i).*(date|datum|[ _](at|on)|(shipp|deliver|order|creat|updat|arriv|depart|modifi)ed)|date.*|day|due");

  private SpreadsheetDayNumbers() {}

  /** The date and time that a text stands for, if it is such a number. */
  static Optional<String> momentOf(String text) {
    return Optional.of(text.strip())
        .filter(NUMBER.asMatchPredicate())
        .map(number -> Math.round(Double.parseDouble(number.replace(',', '.')) * 24 * 60 * 60))
        .map(seconds -> ZERO.plusSeconds(seconds).toString().replace('T', ' '));
  }

  /** Whether a number would be a day from 1982 to 2064. */
  static boolean isLikelyDay(byte[] number, int from, int to) {
    boolean mayBe = to - from >= DIGITS && number[from] >= '3' && number[from] <= '5';
    for (int at = from + 1; mayBe && at < Math.min(to, from + DIGITS + 1); at++) {
      mayBe = Character.isDigit(number[at]) == (at < from + DIGITS);
    }
    return mayBe;
  }

  static boolean suggestsDates(String columnName) {
    return NAME_OF_DATES.matcher(columnName).matches();
  }
}
