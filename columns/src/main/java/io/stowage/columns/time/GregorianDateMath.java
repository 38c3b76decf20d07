package io.stowage.columns.time;

/**
 * Converts between day numbers and calendar dates without allocating objects. Years are
 * astronomical: 1 BC is year 0. The arithmetic starts years in March, so that the leap day comes
 * last, and works in eras of 400 years.
 */
public final class GregorianDateMath {
  private static final int DAYS_PER_ERA = 146_097;

  /** Shifts every day that a DATE can hold above zero, where division needs no correction. */
  private static final long ERAS_BEFORE = 100;

  private static final long EPOCH = 719_468 + ERAS_BEFORE * DAYS_PER_ERA;

  private GregorianDateMath() {}

  public static long year(long day) {
    return fields(day) >> 16;
  }

  public static int month(long day) {
    return (int) fields(day) >> 8 & 0xFF;
  }

  public static int dayOfMonth(long day) {
    return (int) fields(day) & 0xFF;
  }

  static long dayOfYear(long day) {
    return day - day(year(day), 1, 1) + 1;
  }

  /** From 1 for Monday to 7 for Sunday. */
  static int isoWeekday(long day) {
    return Math.floorMod(day + 3, 7) + 1;
  }

  /** An ISO week belongs to the year of its Thursday. */
  static long thursdayOfWeek(long day) {
    return day + 4 - isoWeekday(day);
  }

  public static long day(long year, int month, int dayOfMonth) {
    long years = year + 400 * ERAS_BEFORE - (month <= 2 ? 1 : 0);
    int sinceMarch = month <= 2 ? month + 9 : month - 3;
    long beforeYear = 365 * years + years / 4 - years / 100 + years / 400;
    return beforeYear + (153L * sinceMarch + 2) / 5 + dayOfMonth - 1 - EPOCH;
  }

  public static int monthLength(long year, int month) {
    return month == 12 ? 31 : (int) (day(year, month + 1, 1) - day(year, month, 1));
  }

  /**
   * Returns the date packed into a long: the day in the lowest byte, the month in the next, and the
   * year above them.
   */
  public static long fields(long day) {
    long quarterDays = 4 * (day + EPOCH) + 3;
    long inCentury = quarterDays % DAYS_PER_ERA | 3;
    long years = 100 * (quarterDays / DAYS_PER_ERA) + inCentury / 1461;
    long fifths = 5 * (inCentury % 1461 / 4) + 2;
    long sinceMarch = fifths / 153;
    long nextYear = sinceMarch >= 10 ? 1 : 0;
    long year = years + nextYear - 400 * ERAS_BEFORE;
    return year << 16 | (sinceMarch + 3 - 12 * nextYear) << 8 | (fifths % 153 / 5 + 1);
  }
}
