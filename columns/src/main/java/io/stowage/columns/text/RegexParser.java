package io.stowage.columns.text;

import io.stowage.columns.text.RegexNode.Alternatives;
import io.stowage.columns.text.RegexNode.Anchor;
import io.stowage.columns.text.RegexNode.Characters;
import io.stowage.columns.text.RegexNode.Group;
import io.stowage.columns.text.RegexNode.Preference;
import io.stowage.columns.text.RegexNode.Range;
import io.stowage.columns.text.RegexNode.Repeat;
import io.stowage.columns.text.RegexNode.Sequence;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads PostgreSQL's regular expressions, as the C collation has them. Whatever it does not know is
 * an error.
 */
final class RegexParser {
  private static final Pattern EMBEDDED_FLAGS = Pattern.compile("\\(\\?([a-z]+)\\)");
  private static final Pattern QUANTIFIER =
      Pattern.compile("(?:([*+?])|\\{(\\d{1,4})(,(\\d{1,4})?)?\\})(\\?)?");
  private static final Pattern CODE_POINT =
      Pattern.compile(
          "x\\p{XDigit}{1,7}+(?!\\p{XDigit})|x\\{\\p{XDigit}{1,6}}|u\\p{XDigit}{4}|U00\\p{XDigit}{6}");
  private static final Pattern OCTAL = Pattern.compile("[0-3][0-7]{0,2}|[4-7][0-7]?");
  private static final Pattern GROUP_NUMBER = Pattern.compile("[1-9]\\d{0,8}");
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:([a-z]+):\\]");
  private static final Pattern COLLATING_ELEMENT = Pattern.compile("(?s)\\[([.=])(.)\\1\\]");

  /** Each class as the first and last characters of its ranges. */
  private static final Map<String, String> CLASSES =
      Map.ofEntries(
          Map.entry("alpha", "AZaz"),
          Map.entry("upper", "AZ"),
          Map.entry("lower", "az"),
          Map.entry("digit", "09"),
          Map.entry("xdigit", "09AFaf"),
          Map.entry("alnum", "09AZaz"),
          Map.entry("word", "09AZ__az"),
          Map.entry("space", "\t\r  "),
          Map.entry("blank", "\t\t  "),
          Map.entry("punct", "!/:@[`{~"),
          Map.entry("graph", "!~"),
          Map.entry("print", " ~"),
          Map.entry("cntrl", "\0\037\177\237"),
          Map.entry("ascii", "\0\177"));

  private final String source;
  private int next;
  private int groups;
  private boolean ignoresCase;
  private boolean anchorsAtLines;
  private boolean stopsAtLines;
  private boolean isLiteral;

  RegexParser(String source, String flags) {
    this.source = source;
    flags.replace("g", "").codePoints().forEach(this::setFlag);
  }

  /** How many groups {@link #parse} has found. */
  int groups() {
    return groups;
  }

  RegexNode parse() {
    if (!isLiteral) {
      take(EMBEDDED_FLAGS).ifPresent(flags -> flags.group(1).chars().forEach(this::setFlag));
    }
    if (isLiteral) {
      return new Sequence(
          source.substring(next).codePoints().<RegexNode>mapToObj(this::literal).toList());
    }
    RegexNode whole = alternatives();
    if (next < source.length()) {
      throw invalid("parentheses () not balanced");
    }
    return whole;
  }

  private void setFlag(int flag) {
    switch (flag) {
      case 'i', 'c' -> ignoresCase = flag == 'i';
      case 's', 'n', 'm', 'p', 'w' -> {
        stopsAtLines = flag != 's' && flag != 'w';
        anchorsAtLines = flag != 's' && flag != 'p';
      }
      case 'q' -> isLiteral = true;
      case 't' -> {}
      default ->
          throw new StowageException(
              SqlState.INVALID_PARAMETER_VALUE,
              "invalid regular expression option: \"%c\"".formatted(flag));
    }
  }

  private RegexNode alternatives() {
    List<RegexNode> branches = new ArrayList<>();
    do {
      List<RegexNode> parts = new ArrayList<>();
      while (next < source.length() && !isAt("|") && !isAt(")")) {
        boolean isBracketed = isAt("(");
        RegexNode atom = atom();
        parts.add(atom instanceof Anchor && !isBracketed ? atom : quantified(atom));
      }
      branches.add(parts.size() == 1 ? parts.getFirst() : new Sequence(parts));
    } while (accept("|"));
    return branches.size() == 1 ? branches.getFirst() : new Alternatives(branches);
  }

  private RegexNode quantified(RegexNode atom) {
    Matcher quantifier = take(QUANTIFIER).orElse(null);
    if (quantifier == null) {
      return atom;
    }
    Preference preference = quantifier.group(5) == null ? Preference.LONGEST : Preference.SHORTEST;
    String symbol = quantifier.group(1);
    if (symbol != null) {
      return new Repeat(
          atom, symbol.equals("+") ? 1 : 0, symbol.equals("?") ? 1 : Repeat.UNBOUNDED, preference);
    }
    int fewest = count(quantifier.group(2));
    if (quantifier.group(3) == null) {
      return fewest == 0
          ? new Sequence(List.of())
          : new Repeat(atom, fewest, fewest, Preference.NONE);
    }
    int most = quantifier.group(4) == null ? Repeat.UNBOUNDED : count(quantifier.group(4));
    if (most < fewest) {
      throw invalid("invalid repetition count(s)");
    }
    return most == 0 ? new Sequence(List.of()) : new Repeat(atom, fewest, most, preference);
  }

  private static int count(String digits) {
    int count = Integer.parseInt(digits);
    if (count > Repeat.LARGEST_COUNT) {
      throw invalid("invalid repetition count(s)");
    }
    return count;
  }

  private RegexNode atom() {
    int character = character();
    return switch (character) {
      case '(' -> parenthesized();
      case '[' -> bracketed();
      case '.' -> anyBut(List.of());
      case '^' -> anchorsAtLines ? Anchor.LINE_START : Anchor.TEXT_START;
      case '$' -> anchorsAtLines ? Anchor.LINE_END : Anchor.TEXT_END;
      case '\\' -> escape();
      case '*', '+', '?' -> throw invalid("quantifier operand invalid");
      case '{' -> {
        if (next < source.length() && Character.isDigit(source.charAt(next))) {
          throw invalid("invalid repetition count(s)");
        }
        yield literal(character);
      }
      default -> literal(character);
    };
  }

  private RegexNode parenthesized() {
    boolean captures = !accept("?:");
    if (captures && isAt("?")) {
      throw invalid("look-around, comments and options within the expression are not supported");
    }
    int number = captures ? ++groups : 0;
    RegexNode body = alternatives();
    if (!accept(")")) {
      throw invalid("parentheses () not balanced");
    }
    return captures ? new Group(number, body) : body;
  }

  private RegexNode escape() {
    if (accept("A")) {
      return Anchor.TEXT_START;
    }
    if (accept("Z")) {
      return Anchor.TEXT_END;
    }
    if (accept("y")) {
      return Anchor.WORD_EDGE;
    }
    if (accept("Y")) {
      return Anchor.NO_WORD_EDGE;
    }
    return escapedClass().map(Characters::new).orElseGet(() -> literal(escapedCharacter()));
  }

  private Optional<List<Range>> escapedClass() {
    int letter = next < source.length() ? "dswDSW".indexOf(source.charAt(next)) : -1;
    if (letter < 0) {
      return Optional.empty();
    }
    next++;
    List<Range> ranges = namedClass(List.of("digit", "space", "word").get(letter % 3));
    return Optional.of(letter < 3 ? ranges : complement(ranges));
  }

  private int escapedCharacter() {
    if (!isAtBackReference()) {
      Optional<Matcher> octal = take(OCTAL);
      if (octal.isPresent()) {
        return Integer.parseInt(octal.get().group(), 8);
      }
    }
    Optional<Integer> code =
        take(CODE_POINT)
            .map(digits -> Integer.parseInt(digits.group().replaceAll("[xuU{}]", ""), 16));
    if (code.isPresent() && Character.isValidCodePoint(code.get())) {
      return code.get();
    }
    int character = code.isPresent() ? 'x' : character();
    int known = "abBefnrtv".indexOf(character);
    if (known >= 0) {
      return "\007\b\\\033\f\n\r\t\013".charAt(known);
    }
    if (character < 0x80 && Character.isLetterOrDigit(character)) {
      throw invalid("the escape \\%c is not supported".formatted(character));
    }
    return character;
  }

  /** One digit always refers to a group, and more do if so many groups have been opened. */
  private boolean isAtBackReference() {
    Matcher number = GROUP_NUMBER.matcher(source).region(next, source.length());
    return number.lookingAt() && Integer.parseInt(number.group()) <= Math.max(9, groups);
  }

  private RegexNode bracketed() {
    boolean negated = accept("^");
    List<Range> ranges = new ArrayList<>();
    for (int start = next; next == start || !accept("]"); ) {
      Optional<List<Range>> named = take(NAMED_CLASS).map(name -> namedClass(name.group(1)));
      if (named.isEmpty() && accept("\\")) {
        named = escapedClass();
        next -= named.isEmpty() ? 1 : 0;
      }
      if (named.isPresent()) {
        ranges.addAll(named.get());
      } else {
        int first = member();
        int last = !isAt("-]") && accept("-") ? member() : first;
        if (last < first) {
          throw invalid("invalid character range");
        }
        ranges.add(new Range(first, last));
      }
      if (isAt("-") && !isAt("-]")) {
        throw invalid("invalid character range");
      }
    }
    return negated ? anyBut(inBothCases(ranges)) : new Characters(merged(inBothCases(ranges)));
  }

  private int member() {
    Optional<Matcher> element = take(COLLATING_ELEMENT);
    if (element.isPresent()) {
      return element.get().group(2).codePointAt(0);
    }
    if (isAt("[:") || isAt("[.") || isAt("[=")) {
      throw invalid("this class or collating element is not supported");
    }
    return accept("\\") ? escapedCharacter() : character();
  }

  private static List<Range> namedClass(String name) {
    String ends = CLASSES.get(name);
    if (ends == null) {
      throw invalid("invalid character class");
    }
    return IntStream.range(0, ends.length() / 2)
        .mapToObj(i -> new Range(ends.charAt(2 * i), ends.charAt(2 * i + 1)))
        .toList();
  }

  private Characters literal(int character) {
    return new Characters(merged(inBothCases(List.of(new Range(character, character)))));
  }

  private Characters anyBut(List<Range> ranges) {
    return new Characters(
        complement(
            stopsAtLines
                ? Stream.concat(ranges.stream(), Stream.of(new Range('\n', '\n'))).toList()
                : ranges));
  }

  /** Only the letters of ASCII have another case. */
  private List<Range> inBothCases(List<Range> ranges) {
    List<Range> both = new ArrayList<>(ranges);
    for (Range range : ignoresCase ? ranges : List.<Range>of()) {
      for (int letter = Math.max(range.first(), 'A');
          letter <= Math.min(range.last(), 'z');
          letter++) {
        if (Character.isLetter(letter)) {
          both.add(new Range(letter ^ ' ', letter ^ ' '));
        }
      }
    }
    return both;
  }

  private static List<Range> merged(List<Range> ranges) {
    return complement(complement(ranges));
  }

  private static List<Range> complement(List<Range> ranges) {
    List<Range> gaps = new ArrayList<>();
    int from = 0;
    for (Range range : ranges.stream().sorted(Comparator.comparingInt(Range::first)).toList()) {
      if (from < range.first()) {
        gaps.add(new Range(from, range.first() - 1));
      }
      from = Math.max(from, range.last() + 1);
    }
    if (from <= Character.MAX_CODE_POINT) {
      gaps.add(new Range(from, Character.MAX_CODE_POINT));
    }
    return gaps;
  }

  private int character() {
    if (next == source.length()) {
      throw invalid("it ends within brackets or an escape");
    }
    int character = source.codePointAt(next);
    next += Character.charCount(character);
    return character;
  }

  private boolean isAt(String text) {
    return source.startsWith(text, next);
  }

  private boolean accept(String text) {
    boolean found = isAt(text);
    next += found ? text.length() : 0;
    return found;
  }

  private Optional<Matcher> take(Pattern pattern) {
    Matcher matcher = pattern.matcher(source).region(next, source.length());
    if (!matcher.lookingAt()) {
      return Optional.empty();
    }
    next = matcher.end();
    return Optional.of(matcher);
  }

  private static StowageException invalid(String reason) {
    return new StowageException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
  }
}
