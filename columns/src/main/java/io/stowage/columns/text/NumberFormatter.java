package io.stowage.columns.text;

import io.stowage.columns.time.TimestampFormatter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;

/**
 * Formats numbers by a pattern of {@code to_char}, as PostgreSQL does. The number is first rounded
 * and written in full. Each 9, 0 or point of the pattern then takes its next character, or pads it.
 */
public final class NumberFormatter {
  private static final int ROMAN_WIDTH = 15;
  private static final int[] ROMAN_VALUES = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};
  private static final List<String> ROMAN_LETTERS =
      List.of("M", "CM", "D", "CD", "C", "XC", "L", "XL", "X", "IX", "V", "IV", "I");

  private final NumberPattern pattern;
  private final boolean fills;
  private final boolean hasPoint;
  private final boolean anchorsSign;
  private final boolean signLeads;
  private final boolean placesSign;
  private final boolean hasBrackets;
  private final boolean isRoman;
  private final boolean isScientific;
  private final StringBuilder out = new StringBuilder();

  // The number that is being written.
  private String digits = "";
  private boolean isNegative;
  private int places;
  private int padding;
  private int lastShown;
  private int lastPlace;
  private int place;
  private int next;
  private boolean hasSign;
  private boolean followsDigit;
  private boolean hasRunOut;

  public NumberFormatter(String text) {
    pattern = NumberPattern.parse(text);
    fills = !pattern.has("FM");
    hasPoint = pattern.has(".");
    anchorsSign = pattern.has("S");
    signLeads = pattern.hasLeadingSign();
    placesSign = pattern.has("MI") || pattern.has("SG");
    hasBrackets = pattern.has("PR");
    isRoman = pattern.has("RN") || pattern.has("rn");
    isScientific = pattern.has("EEEE");
  }

  public String format(BigDecimal number) {
    if (isScientific) {
      return scientific(number, RoundingMode.HALF_UP);
    }
    places = isRoman ? 0 : pattern.places();
    BigDecimal rounded =
        number.movePointRight(pattern.shift()).setScale(places, RoundingMode.HALF_UP);
    return arranged(rounded.abs().toPlainString(), rounded.signum() < 0);
  }

  /** No more places are shown than make {@code precision} digits. */
  public String format(double number, int precision) {
    if (!Double.isFinite(number)) {
      places = pattern.places();
      return isScientific
          ? " " + overflow() + "####"
          : arranged(Double.isNaN(number) ? "NaN" : "Infinity", number < 0);
    }
    if (isScientific) {
      return scientific(
          new BigDecimal(number)
              .round(new MathContext(pattern.places() + 1, RoundingMode.HALF_EVEN)),
          RoundingMode.HALF_EVEN);
    }
    BigDecimal exact =
        new BigDecimal(
            Math.min(
                Double.MAX_VALUE, Math.abs(number) * Math.pow(10, Math.min(pattern.shift(), 300))));
    int whole = exact.setScale(0, RoundingMode.HALF_EVEN).precision();
    places = isRoman ? 0 : Math.clamp((long) precision - whole, 0, pattern.places());
    return arranged(
        exact.setScale(places, RoundingMode.HALF_EVEN).toPlainString(),
        Math.copySign(1, number) < 0);
  }

  private String scientific(BigDecimal number, RoundingMode rounding) {
    int exponent = number.signum() == 0 ? 0 : number.precision() - number.scale() - 1;
    return String.format(
        Locale.ROOT,
        "%s%se%+03d",
        number.signum() < 0 ? "" : " ",
        number.movePointLeft(exponent).setScale(pattern.places(), rounding).toPlainString(),
        exponent);
  }

  private String overflow() {
    return "#".repeat(pattern.wholeDigits()) + "." + "#".repeat(places);
  }

  private void start(String number, boolean negative) {
    int point = number.indexOf('.');
    int whole = point < 0 ? number.length() : point;
    digits = whole > pattern.wholeDigits() ? overflow() : number;
    padding = Math.max(0, pattern.wholeDigits() - whole);
    isNegative = negative;
    hasSign = placesSign || (!negative && !fills && !anchorsSign && !pattern.has("PL"));
    lastShown = -1;
    if (!fills && hasPoint && digits.indexOf('.') >= 0) {
      lastShown = digits.length() - 1;
      while (digits.charAt(lastShown) == '0' && lastShown > pattern.zeros() - padding) {
        lastShown--;
      }
    }
    lastPlace =
        pattern.wholeDigits() + places + (hasPoint ? 0 : -1) + (hasSign && padding == 0 ? -1 : 0);
    place = 0;
    next = 0;
    followsDigit = false;
    hasRunOut = false;
    out.setLength(0);
  }

  private String arranged(String number, boolean negative) {
    start(number, negative);
    String blank = fills ? " " : "";
    for (String part : pattern.parts()) {
      switch (part) {
        case "9", "0", "." -> {
          if (!isRoman) {
            appendPlace(part.equals("0"), blank);
          }
        }
        case "," -> out.append(followsDigit ? "," : blank);
        case "L" -> out.append(' ');
        case "MI" -> out.append(negative ? "-" : blank);
        case "PL" -> out.append(negative ? blank : "+");
        case "SG" -> out.append(negative ? '-' : '+');
        case "RN", "rn" ->
            out.append(inCaseOf(part, fills ? "%15s".formatted(roman(number)) : roman(number)));
        case "TH", "th" -> {
          if (!isRoman && !negative && !hasPoint && Character.isDigit(digits.charAt(0))) {
            out.append(
                inCaseOf(
                    part,
                    TimestampFormatter.ordinalSuffix(
                        Long.parseLong(digits.substring(Math.max(0, digits.length() - 2))))));
          }
        }
        case "FM", "S", "PR", "V", "B", "C", "SP" -> {}
        default -> out.append(part, 1, part.length());
      }
      if (hasRunOut) {
        break;
      }
    }
    return out.toString();
  }

  private void appendPlace(boolean isZero, String blank) {
    boolean padsWithZero = pattern.firstZero() >= 0 && pattern.firstZero() <= place;
    // The zero of 0.5 is left out, unless nothing follows the point.
    boolean isLoneZero =
        pattern.firstZero() < 0 && next == 0 && digits.charAt(0) == '0' && places > 0;
    boolean endsAtPoint = lastShown >= 0 && digits.charAt(lastShown) == '.';
    if (!hasSign
        && (place >= padding || padsWithZero)
        && (!isLoneZero || endsAtPoint)
        && (signLeads || !anchorsSign)) {
      out.append(isNegative ? (hasBrackets ? "<" : "-") : anchorsSign ? "+" : blank);
      hasSign = true;
    }
    followsDigit = false;
    if (place < padding) {
      out.append(padsWithZero ? "0" : blank);
      followsDigit = padsWithZero;
    } else {
      boolean isShown = isZero || lastShown < 0 || next <= lastShown;
      if (next == digits.length()) {
        hasRunOut = isShown;
      } else if (isLoneZero) {
        out.append(endsAtPoint ? "0" : blank);
      } else if (isShown) {
        out.append(digits.charAt(next));
        followsDigit = digits.charAt(next) != '.';
      }
      next = Math.min(next + 1, digits.length());
    }
    if (place++ == lastPlace && next != lastShown && !hasRunOut) {
      if (hasBrackets && hasSign) {
        out.append(isNegative ? ">" : blank);
      } else if (anchorsSign && !signLeads) {
        out.append(isNegative ? '-' : '+');
      }
    }
  }

  private String roman(String number) {
    int rest = number.matches("\\d{1,4}") && !isNegative ? Integer.parseInt(number) : 0;
    if (rest < 1 || rest > 3999) {
      return "#".repeat(ROMAN_WIDTH);
    }
    StringBuilder letters = new StringBuilder();
    for (int i = 0; i < ROMAN_VALUES.length; i++) {
      letters.repeat(ROMAN_LETTERS.get(i), rest / ROMAN_VALUES[i]);
      rest %= ROMAN_VALUES[i];
    }
    return letters.toString();
  }

  private static String inCaseOf(String keyword, String text) {
    return Character.isUpperCase(keyword.charAt(0)) ? text : text.toLowerCase(Locale.ROOT);
  }
}
