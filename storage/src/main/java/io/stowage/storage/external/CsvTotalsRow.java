package io.stowage.storage.external;

import io.stowage.storage.external.CsvSpelling.Kind;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges whether a row holds the totals of some others. Its label may be in any language, so its
 * numbers decide. But {@code Hull,3} below {@code Leeds,1} and {@code York,2} is an ordinary row,
 * so a sum counts only with two signs that it is no accident.
 */
final class CsvTotalsRow {
  private static final String WORDS =
      "(?iu)(?:grand |sub-?|zwischen)?(?:totals?|sum|summe|gesamt(?:summe|ergebnis)?|totaal|totale|summa|suma|razem|\u0438\u0442\u043E\u0433\u043E|\u5408\u8A08|\u5408\u8BA1)";
  private static final Pattern LABEL = Pattern.compile(WORDS + "\\h?:?");
  private static final Pattern LONG_LABEL = Pattern.compile(WORDS + "[: ].*");
  private static final Pattern WORD = Pattern.compile("(?<!\\p{L})" + WORDS + "(?!\\p{L})");

  /** Fewer numbers, or shorter ones, often add up to the next one by chance. */
  private static final int MANY_TERMS = 3;

  private static final int MANY_DIGITS = 3;

  /** A number is hardly ever by chance as large as so many others together. */
  private static final int TERMS_BEYOND_CHANCE = 1000;

  /** Where a row is in its file. */
  enum Place {
    WITHIN,
    NEAR_AN_END,
    LAST
  }

  private final CsvRowNumbers row;
  private final CsvColumnSums others;
  private final List<Kind> kinds;

  /** The columns in which the row has the sum of the others. */
  private final List<Integer> summed;

  CsvTotalsRow(CsvRowNumbers row, CsvColumnSums others) {
    this.row = row;
    this.others = others;
    this.kinds = IntStream.range(0, row.width()).mapToObj(row::kind).toList();
    this.summed = columns(c -> isNumber(c) && others.isSum(c, row.number(c))).boxed().toList();
  }

  static boolean hasWordForTotal(String text) {
    return WORD.matcher(text).find();
  }

  /** Whether its label alone makes a file's last row a total, whatever its numbers are. */
  boolean isCalledTotal() {
    int[] words = columns(c -> kinds.get(c) == Kind.WORD).toArray();
    if (words.length != 1
        || columns(this::isNumber).findFirst().orElse(-1) < words[0]
        || any(c -> kinds.get(c).isValue() && !isNumber(c))) {
      return false;
    }
    String label = row.text(words[0]);
    return LABEL.matcher(label).matches()
        || (any(this::isGap) && LONG_LABEL.matcher(label).matches());
  }

  /**
   * Whether it has a label or a gap, and sums that are more than counting or repeating.
   *
   * @param isNamed whether it has a known word for a total
   */
  boolean holdsSums(boolean isNamed) {
    if (summed.isEmpty() || kinds.stream().allMatch(Kind::isValue)) {
      return false;
    }
    if (summed.stream().allMatch(this::isTrivial)) {
      return isNamed && !any(this::isOtherValue);
    }
    return isNamed
        || summed.stream().anyMatch(c -> !isTrivial(c) && hasManyDigits(c))
        || columns(c -> isOtherValue(c) && !isAverage(c)).count() <= summed.size();
  }

  /**
   * Whether it {@link #holdsSums} beyond chance.
   *
   * @param followsSums whether an earlier row held sums too
   */
  boolean isTotal(boolean isNamed, Place place, boolean followsSums) {
    boolean isLast = place == Place.LAST;
    if (isLast && holdsRoundedSums() && (isNamed || hasTellingRoundedSum())) {
      return true;
    }
    if (!holdsSums(isNamed)) {
      return false;
    }
    List<Integer> telling =
        summed.stream()
            .filter(c -> isNamed || place != Place.WITHIN || !followsSmallSum(c))
            .toList();
    boolean isDistinctive =
        telling.stream()
                    .filter(c -> isNamed || !countsToThree(c))
                    .map(row::number)
                    .distinct()
                    .count()
                > 1
            || telling.stream().anyMatch(this::hasManyDigits)
            || summed.stream().anyMatch(this::reachesLongSum);
    if (summed.stream().allMatch(c -> others.terms(c) == 1)) {
      return hasNewGap() || followsSums || isDistinctive;
    }
    // A running sum of numbers with both signs meets one of them sooner or later.
    boolean hasManyTerms =
        summed.stream()
            .anyMatch(
                c ->
                    others.terms(c) >= MANY_TERMS
                        && (isLast || Math.abs(row.number(c)) > others.largest(c)));
    long signs =
        Stream.of(hasManyTerms, hasNewGap(), isDistinctive, isLast, followsSums)
            .filter(sign -> sign)
            .count();
    // An id speaks against a total, also where it happens to be 3.
    boolean isNumbered = !isNamed && summed.contains(0) && countsToThree(0);
    boolean hasOwnValues = any(c -> isOtherValue(c) && !(hasManyTerms && isAverage(c)));
    return signs + (isNamed ? 2 : 0) >= (isNumbered || hasOwnValues ? 3 : 2);
  }

  /**
   * Whether it has only small sums of numbers with both signs, which wander among the values of
   * {@code all} rows so far, and so meet one sooner or later.
   */
  boolean meetsWanderingSums(CsvColumnSums all) {
    return !summed.isEmpty()
        && isLikeOneOf(all, 1)
        && summed.stream().allMatch(c -> all.hasBothSigns(c) && !hasManyDigits(c));
  }

  /** Whether the word for a total in one cell is a part of a name that ordinary rows have too. */
  boolean hasCommonName(int column, CsvColumnSums all) {
    return !summed.isEmpty()
        && isLikeOneOf(all, 2)
        && !LABEL.matcher(row.text(column)).matches()
        && row.shortestRecurrence(column).stream()
            .anyMatch(rows -> rows == 1 || any(this::isOtherValue));
  }

  /** Whether it has texts, and other rows have each of them too. */
  boolean hasOnlyCommonTexts() {
    int[] texts = columns(c -> !kinds.get(c).isValue() && !isGap(c)).toArray();
    return texts.length > 0
        && IntStream.of(texts).allMatch(c -> row.shortestRecurrence(c).isPresent());
  }

  /** Among numbers of both signs, its sums may be {@code reach} times the largest so far. */
  private boolean isLikeOneOf(CsvColumnSums all, int reach) {
    return !any(c -> isGap(c) && !all.hasGap(c))
        && summed.stream()
            .allMatch(
                c ->
                    countsToThree(c)
                        || Math.abs(row.number(c))
                            <= (all.hasBothSigns(c) ? reach : 1) * all.largest(c));
  }

  /**
   * A spreadsheet saves fractions as it shows them, so that 3.33 and 3.33 may have the total 6.67.
   */
  private boolean holdsRoundedSums() {
    int[] inexact = columns(c -> kinds.get(c).isValue() && !summed.contains(c)).toArray();
    return inexact.length > 0 && IntStream.of(inexact).allMatch(this::isRoundedSum);
  }

  /** Without a word for a total, it needs a label or a gap, three digits and one more sign. */
  private boolean hasTellingRoundedSum() {
    return !kinds.stream().allMatch(Kind::isValue)
        && any(
            c ->
                isNumber(c)
                    && !summed.contains(c)
                    && Math.abs(row.number(c)) >= Math.pow(10, MANY_DIGITS - 1 - row.places(c))
                    && (hasNewGap() || others.terms(c) >= MANY_TERMS));
  }

  private boolean isRoundedSum(int column) {
    double mostError = (others.terms(column) + 1) * roundingOf(column);
    return row.places(column) > 0
        && others.terms(column) > 1
        && Math.abs(row.number(column)) > others.largest(column)
        && Math.abs(row.number(column) - others.sum(column)) <= mostError;
  }

  /** Whether one of its numbers is at least the sum of very many others. */
  boolean reachesLongSum() {
    return any(this::reachesLongSum);
  }

  private boolean reachesLongSum(int c) {
    return isNumber(c)
        && others.terms(c) >= TERMS_BEYOND_CHANCE
        && Math.abs(row.number(c)) > others.largest(c)
        && Math.abs(row.number(c)) >= Math.abs(others.sum(c));
  }

  /** If quantities add up by chance, so do the prices and weights that are multiples of them. */
  private boolean followsSmallSum(int column) {
    return others.terms(column) > 1
        && summed.stream()
            .filter(c -> !hasManyDigits(c) && Math.abs(growthOf(c) - growthOf(column)) < 1e-9)
            .findFirst()
            .filter(small -> small != column)
            .isPresent();
  }

  private double growthOf(int column) {
    return row.number(column) / others.largest(column);
  }

  private boolean isTrivial(int column) {
    return others.terms(column) == 1 || countsToThree(column);
  }

  /** As 1, 2, 3 and 10, 20, 30 do. */
  private boolean countsToThree(int column) {
    return others.terms(column) == 2
        && others.isSum(column, Math.copySign(1.5 * others.largest(column), row.number(column)));
  }

  /** A date, or a number that is no sum. */
  private boolean isOtherValue(int column) {
    return kinds.get(column).isValue()
        && !summed.contains(column)
        && (!isNumber(column) || row.number(column) != 0 || others.sum(column) != 0);
  }

  /** To as many places as are shown. */
  private boolean isAverage(int column) {
    return isNumber(column)
        && others.terms(column) > 0
        && Math.abs(row.number(column) - others.sum(column) / others.terms(column))
            <= roundingOf(column);
  }

  private double roundingOf(int column) {
    return 0.5 * Math.pow(10, -row.places(column));
  }

  private boolean hasManyDigits(int column) {
    return BigDecimal.valueOf(row.number(column)).stripTrailingZeros().precision() >= MANY_DIGITS;
  }

  private boolean isNumber(int column) {
    return Kind.NUMBERS.contains(kinds.get(column));
  }

  /** The total of numbers with both signs may be small, so that only its gap gives it away. */
  boolean mayBeBalance() {
    return hasNewGap() && any(c -> isNumber(c) && others.hasBothSigns(c));
  }

  boolean hasNewGap() {
    return any(c -> isGap(c) && !others.hasGap(c));
  }

  private boolean isGap(int column) {
    return kinds.get(column) == Kind.BLANK || kinds.get(column) == Kind.MISSING;
  }

  private boolean any(IntPredicate test) {
    return columns(test).findAny().isPresent();
  }

  private IntStream columns(IntPredicate test) {
    return IntStream.range(0, row.width()).filter(test);
  }
}
