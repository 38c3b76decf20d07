package io.stowage.columns.text;

import io.stowage.columns.text.RegexNode.Alternatives;
import io.stowage.columns.text.RegexNode.Anchor;
import io.stowage.columns.text.RegexNode.Characters;
import io.stowage.columns.text.RegexNode.Group;
import io.stowage.columns.text.RegexNode.Repeat;
import io.stowage.columns.text.RegexNode.Sequence;
import java.util.List;

/**
 * Finds where a part of a match ends without an automaton, if the expression allows only one place.
 * In {@code (\d+)-(.*)$} the first group ends after its digits, the dash after one character, and
 * the second group at the end.
 */
interface EvidentDivision {
  int UNKNOWN = -1;

  /** Where the part ends, or {@link #UNKNOWN}, given that it and the rest match these bytes. */
  int endOf(Utf8Slice text, int from, int to);

  /** For a part that is followed by at least one other. */
  static EvidentDivision between(RegexNode part, List<RegexNode> rest) {
    long own = lengthOf(part);
    if (own != UNKNOWN) {
      return (text, from, _) -> text.after(from, own);
    }
    if (rest.size() == 1 && lengthOf(rest.getFirst()) == 0) {
      return (_, _, to) -> to;
    }
    if (withoutGroups(part) instanceof Repeat repeat
        && repeat.body() instanceof Characters repeated
        && firstOf(rest.getFirst()) instanceof Characters next) {
      return (text, from, to) -> endOfRun(repeated, next, text, from, to);
    }
    return (_, _, _) -> UNKNOWN;
  }

  /** The run could end wherever the rest can begin, so it must have no such character. */
  private static int endOfRun(
      Characters repeated, Characters next, Utf8Slice text, int from, int to) {
    for (int at = from; at < to && text.bytes[at] >= 0; at++) {
      if (next.has(text.bytes[at])) {
        return repeated.has(text.bytes[at]) ? UNKNOWN : at;
      }
    }
    return UNKNOWN;
  }

  /** The characters that every match of a node has, or {@link #UNKNOWN}. */
  private static long lengthOf(RegexNode node) {
    return switch (node) {
      case Characters _ -> 1;
      case Anchor _ -> 0;
      case Group group -> lengthOf(group.body());
      case Repeat repeat when repeat.fewest() == repeat.most() -> {
        long each = lengthOf(repeat.body());
        yield each == UNKNOWN ? UNKNOWN : each * repeat.most();
      }
      case Sequence(List<RegexNode> parts) ->
          parts.stream()
              .mapToLong(EvidentDivision::lengthOf)
              .reduce(0, (a, b) -> Math.min(a, b) == UNKNOWN ? UNKNOWN : a + b);
      case Repeat _, Alternatives _ -> UNKNOWN;
    };
  }

  /** The node that every match of this one begins with. */
  private static RegexNode firstOf(RegexNode node) {
    return switch (node) {
      case Group group -> firstOf(group.body());
      case Sequence(List<RegexNode> parts) when !parts.isEmpty() -> firstOf(parts.getFirst());
      case Repeat repeat when repeat.fewest() > 0 -> firstOf(repeat.body());
      default -> node;
    };
  }

  private static RegexNode withoutGroups(RegexNode node) {
    return switch (node) {
      case Group group -> withoutGroups(group.body());
      case Sequence(List<RegexNode> parts) when parts.size() == 1 ->
          withoutGroups(parts.getFirst());
      default -> node;
    };
  }
}
