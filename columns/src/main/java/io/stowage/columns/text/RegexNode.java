package io.stowage.columns.text;

import java.util.List;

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

  /** What an anchor can tell of the character on one side of it. */
  enum Neighbour {
    NONE,
    NEWLINE,
    WORD,
    OTHER
  }

  /** A condition on a place in the text. */
  enum Anchor implements RegexNode {
    TEXT_START,
    TEXT_END,
    LINE_START,
    LINE_END,
    WORD_EDGE,
    NO_WORD_EDGE;

    boolean holdsBetween(Neighbour before, Neighbour after) {
      return switch (this) {
        case TEXT_START -> before == Neighbour.NONE;
        case TEXT_END -> after == Neighbour.NONE;
        case LINE_START -> before == Neighbour.NONE || before == Neighbour.NEWLINE;
        case LINE_END -> after == Neighbour.NONE || after == Neighbour.NEWLINE;
        case WORD_EDGE -> (before == Neighbour.WORD) != (after == Neighbour.WORD);
        case NO_WORD_EDGE -> (before == Neighbour.WORD) == (after == Neighbour.WORD);
      };
    }
  }

  /** Parts that follow each other. */
  record Sequence(List<RegexNode> parts) implements RegexNode {}

  /** Two or more branches. */
  record Alternatives(List<RegexNode> branches) implements RegexNode {}

  /** A quantified node. A plain count, as in {@code x{3}}, has no preference of its own. */
  record Repeat(RegexNode body, int fewest, int most, Preference own) implements RegexNode {
    static final int UNBOUNDED = Integer.MAX_VALUE;
    static final int LARGEST_COUNT = 1000;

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

  /**
   * About how many instructions its program has. A count is compiled as copies, so the 20
   * characters of {@code ((a{999}){999}){999}} would make a billion.
   */
  default double size() {
    double size = 0;
    for (RegexNode child : children()) {
      size += child.size();
    }
    return switch (this) {
      case Characters _, Anchor _ -> 1;
      case Sequence _, Group _ -> size;
      case Alternatives(List<RegexNode> branches) -> size + branches.size();
      case Repeat repeat ->
          (size + 1)
              * Math.max(1, repeat.most() == Repeat.UNBOUNDED ? repeat.fewest() : repeat.most());
    };
  }
}
