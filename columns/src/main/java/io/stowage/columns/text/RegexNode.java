package io.stowage.columns.text;

import java.util.List;
import java.util.Map;

/**
 * A parsed regular expression. Its flags have been applied, so a node means the same wherever it
 * stands.
 */
sealed interface RegexNode {
  /** Which of several possible matches a node takes. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST
  }

  /** The code points from one to another, both included. */
  record Range(int first, int last) {}

  /** One character, from ranges that are sorted and apart. */
  record Characters(List<Range> ranges) implements RegexNode {
    boolean has(int codePoint) {
      for (Range range : ranges) {
        if (codePoint <= range.last()) {
          return codePoint >= range.first();
        }
      }
      return false;
    }
  }

  /** A condition on a place in the text. */
  enum Anchor implements RegexNode {
    TEXT_START("\\A"),
    TEXT_END("\\z"),
    LINE_START("(?m:^)"),
    LINE_END("(?m:$)"),
    WORD_EDGE("\\b"),
    NO_WORD_EDGE("\\B");

    private final String inRe2;

    Anchor(String inRe2) {
      this.inRe2 = inRe2;
    }
  }

  /** Parts that follow each other. */
  record Sequence(List<RegexNode> parts) implements RegexNode {}

  /** Two or more branches. */
  record Alternatives(List<RegexNode> branches) implements RegexNode {}

  /** A quantified node. A plain count, as in {@code x{3}}, has no preference of its own. */
  record Repeat(RegexNode body, int fewest, int most, Preference own) implements RegexNode {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    /** What is left to match after one repetition. */
    Repeat lessOne() {
      return new Repeat(body, Math.max(0, fewest - 1), most == UNBOUNDED ? most : most - 1, own);
    }
  }

  /** Capturing parentheses, numbered from 1. */
  record Group(int number, RegexNode body) implements RegexNode {}

  default List<RegexNode> children() {
    return switch (this) {
      case Characters _, Anchor _ -> List.of();
      case Sequence sequence -> sequence.parts();
      case Alternatives alternatives -> alternatives.branches();
      case Repeat repeat -> List.of(repeat.body());
      case Group group -> List.of(group.body());
    };
  }

  /** As in PostgreSQL, the first quantifier decides for all that contains it. */
  default Preference preference() {
    if (this instanceof Alternatives) {
      return Preference.LONGEST;
    }
    if (this instanceof Repeat repeat && repeat.own() != Preference.NONE) {
      return repeat.own();
    }
    for (RegexNode child : children()) {
      Preference preference = child.preference();
      if (preference != Preference.NONE) {
        return preference;
      }
    }
    return Preference.NONE;
  }

  default boolean hasGroups() {
    return this instanceof Group || children().stream().anyMatch(RegexNode::hasGroups);
  }

  /** Whether it, or anything in it, has this preference. */
  default boolean contains(Preference wanted) {
    return (this instanceof Alternatives && wanted == Preference.LONGEST)
        || (this instanceof Repeat repeat && repeat.own() == wanted)
        || children().stream().anyMatch(child -> child.contains(wanted));
  }

  /** Writes it for RE2, without its groups. */
  default void writeTo(StringBuilder re2) {
    switch (this) {
      case Characters(List<Range> ranges) when ranges.isEmpty() ->
          re2.append("[^\\x{0}-\\x{10ffff}]");
      case Characters(List<Range> ranges) -> {
        re2.append('[');
        ranges.forEach(
            range -> re2.append("\\x{%x}-\\x{%x}".formatted(range.first(), range.last())));
        re2.append(']');
      }
      case Anchor anchor -> re2.append(anchor.inRe2);
      case Sequence(List<RegexNode> parts) -> parts.forEach(part -> part.writeTo(re2));
      case Alternatives(List<RegexNode> branches) -> {
        for (int i = 0; i < branches.size(); i++) {
          branches.get(i).writeTo(re2.append(i == 0 ? "(?:" : "|"));
        }
        re2.append(')');
      }
      case Repeat(RegexNode body, int fewest, int most, Preference own) -> {
        boolean isAtom = body instanceof Characters || body instanceof Alternatives;
        body.writeTo(re2.append(isAtom ? "" : "(?:"));
        String count = "{%d,%s}".formatted(fewest, most == Repeat.UNBOUNDED ? "" : most);
        re2.append(isAtom ? "" : ")")
            .append(Map.of("{0,}", "*", "{1,}", "+", "{0,1}", "?").getOrDefault(count, count))
            .append(own == Preference.SHORTEST ? "?" : "");
      }
      case Group(int _, RegexNode body) -> body.writeTo(re2);
    }
  }
}
