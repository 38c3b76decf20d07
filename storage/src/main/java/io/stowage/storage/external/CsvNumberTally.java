package io.stowage.storage.external;

import static io.stowage.model.external.ValueConvention.DECIMAL_COMMA;
import static io.stowage.model.external.ValueConvention.DECIMAL_POINT;
import static io.stowage.model.external.ValueConvention.PRESUMED_COMMA;
import static io.stowage.model.external.ValueConvention.PRESUMED_POINT;
import static io.stowage.model.external.ValueConvention.UNDECIDED;

import io.stowage.model.external.ValueConvention;
import io.stowage.storage.external.CsvSpelling.Kind;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/** What the numbers of a CSV column show of their decimal mark, and of being no numbers at all. */
final class CsvNumberTally {
  private static final int LONGEST_CHAPTER = 3;

  private final Set<ValueConvention> evidence = EnumSet.noneOf(ValueConvention.class);

  /** The conventions under which one of the {@link Kind#TWO_NUMBERS} is a fraction. */
  private final Set<ValueConvention> fractionsUnder = EnumSet.noneOf(ValueConvention.class);

  /**
   * Between commas, "1,2" may be a list. It chooses no reading, but puts other columns in doubt.
   */
  private boolean mayHaveDecimalCommas;

  /** Whether a value such as 1,234.5 or 1.234.567 shows the mark between thousands. */
  private boolean hasThousands;

  private boolean hasExponent;

  /**
   * Each n of an n.1, and each of an n.10. Only versions and sections count from one to the other.
   */
  private final BitSet firstSections = new BitSet();

  private final BitSet tenthSections = new BitSet();

  /** Such as 1.05 or -1.5, which no section is. */
  private boolean hasTrueFraction;

  /** Adds digits with a point. */
  void addPlainFraction(Kind kind, byte[] bytes, int from, int to) {
    (kind == Kind.TWO_NUMBERS ? fractionsUnder : evidence).add(DECIMAL_POINT);
    if (hasTrueFraction) {
      return;
    }
    int point = from;
    int chapter = 0;
    for (; bytes[point] != '.'; point++) {
      chapter = 10 * chapter + bytes[point] - '0';
    }
    int places = to - point - 1;
    hasTrueFraction = bytes[from] == '-' || (places > 1 && bytes[point + 1] == '0');
    if (!hasTrueFraction
        && point - from <= LONGEST_CHAPTER
        && places > 0
        && bytes[point + 1] == '1') {
      if (places == 1) {
        firstSections.set(chapter);
      } else if (places == 2 && bytes[to - 1] == '0') {
        tenthSections.set(chapter);
      }
    }
  }

  void add(String text, CsvSpelling spelling, char delimiter) {
    hasExponent |=
        !spelling.readings().isEmpty() && (text.indexOf('e') >= 0 || text.indexOf('E') >= 0);
    if (spelling.kind() == Kind.TWO_NUMBERS) {
      fractionsUnder.add(text.contains(".") ? DECIMAL_POINT : DECIMAL_COMMA);
    } else if (delimiter == ','
        && spelling.evidence().equals(Optional.of(DECIMAL_COMMA))
        && !(text.contains(".") && text.contains(","))) {
      mayHaveDecimalCommas = true;
    } else {
      spelling.evidence().ifPresent(evidence::add);
      hasThousands |=
          spelling
              .evidence()
              .filter(mark -> text.contains(mark == DECIMAL_POINT ? "," : "."))
              .isPresent();
    }
  }

  void addAll(CsvNumberTally other) {
    evidence.addAll(other.evidence);
    fractionsUnder.addAll(other.fractionsUnder);
    firstSections.or(other.firstSections);
    tenthSections.or(other.tenthSections);
    mayHaveDecimalCommas |= other.mayHaveDecimalCommas;
    hasThousands |= other.hasThousands;
    hasExponent |= other.hasExponent;
    hasTrueFraction |= other.hasTrueFraction;
  }

  void addEvidenceTo(Set<ValueConvention> all) {
    all.addAll(evidence);
    if (mayHaveDecimalCommas) {
      all.add(DECIMAL_COMMA);
    }
  }

  /**
   * Empty if no value shows one, and undecided if they disagree. A 1.5 may be a slip, so it does
   * not show that 2,375 has a mark between thousands.
   */
  Optional<ValueConvention> shownMark() {
    return evidence.size() > 1
        ? Optional.of(UNDECIDED)
        : evidence.stream()
            .findAny()
            .map(
                mark ->
                    hasThousands ? mark : mark == DECIMAL_POINT ? PRESUMED_POINT : PRESUMED_COMMA);
  }

  boolean dependsOnMark() {
    return !evidence.isEmpty() || !fractionsUnder.isEmpty();
  }

  /** Whether a value such as 1,249 is a fraction. */
  boolean hasFractionsUnder(ValueConvention mark) {
    return (mark == UNDECIDED || mark.mark() != mark)
        ? !fractionsUnder.isEmpty()
        : fractionsUnder.contains(mark);
  }

  /** Whether some value has two readings, or none, under a mark that no option gave. */
  boolean isInDoubtUnder(ValueConvention mark) {
    return (mayHaveDecimalCommas && mark.mark() != DECIMAL_COMMA)
        || (mark == UNDECIDED && !fractionsUnder.isEmpty())
        || (mark == PRESUMED_POINT && fractionsUnder.contains(DECIMAL_COMMA))
        || (mark == PRESUMED_COMMA && fractionsUnder.contains(DECIMAL_POINT));
  }

  boolean hasExponent() {
    return hasExponent;
  }

  /** Whether it has both 1.1 and 1.10, which as numbers would be equal, and nothing like 1.05. */
  boolean countsSections() {
    return !hasTrueFraction && firstSections.intersects(tenthSections);
  }
}
