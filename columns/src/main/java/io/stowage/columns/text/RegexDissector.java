package io.stowage.columns.text;

import io.stowage.columns.text.RegexNode.Alternatives;
import io.stowage.columns.text.RegexNode.Anchor;
import io.stowage.columns.text.RegexNode.Characters;
import io.stowage.columns.text.RegexNode.Group;
import io.stowage.columns.text.RegexNode.Preference;
import io.stowage.columns.text.RegexNode.Repeat;
import io.stowage.columns.text.RegexNode.Sequence;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides a match among the groups of its expression by PostgreSQL's rule: from left to right, each
 * part takes as much as leaves the rest a match, or as little if it prefers the shortest. So in
 * {@code (Mr|Mrs).*} the group takes {@code Mrs}, where RE2 would take the first branch.
 *
 * <p>It works on sets of positions, which count from the start of the match.
 */
final class RegexDissector {
  private final String text;
  private final int offset;
  private final int length;
  private final Map<Integer, String> groups = new HashMap<>();

  /** For a match that starts at {@code start}, and ends at {@code end} at the latest. */
  RegexDissector(String text, int start, int end) {
    this.text = text;
    this.offset = start;
    this.length = end - start;
  }

  /** Where in the text the shortest match ends. */
  int shortestEnd(RegexNode whole) {
    return offset + reach(whole, only(0), true).nextSetBit(0);
  }

  /** What each group has matched, by its number. */
  Map<Integer, String> groups(RegexNode whole) {
    dissect(whole, 0, length);
    return groups;
  }

  private void dissect(RegexNode node, int from, int to) {
    if (!node.hasGroups()) {
      return;
    }
    switch (node) {
      case Characters _, Anchor _ -> {}
      case Group(int number, RegexNode body) -> {
        groups.put(number, text.substring(offset + from, offset + to));
        dissect(body, from, to);
      }
      case Alternatives(List<RegexNode> branches) ->
          branches.stream()
              .filter(branch -> matches(branch, from, to))
              .findFirst()
              .ifPresent(branch -> dissect(branch, from, to));
      case Sequence(List<RegexNode> parts) -> dissectSequence(chunks(parts), from, to);
      case Repeat repeat -> dissectRepeat(repeat, from, to);
    }
  }

  private void dissectSequence(List<RegexNode> parts, int from, int to) {
    int start = from;
    for (int i = 0; i < parts.size(); i++) {
      RegexNode part = parts.get(i);
      BitSet restStarts = reach(new Sequence(parts.subList(i + 1, parts.size())), only(to), false);
      int end = endOf(part, start, restStarts, part.preference());
      dissect(part, start, end);
      start = end;
    }
  }

  /** Neighbours without groups count as one part, as long as their preferences agree. */
  private static List<RegexNode> chunks(List<RegexNode> parts) {
    List<RegexNode> chunks = new ArrayList<>();
    int start = 0;
    boolean longest = false;
    boolean shortest = false;
    for (int i = 0; i < parts.size(); i++) {
      RegexNode part = parts.get(i);
      longest |= part.contains(Preference.LONGEST);
      shortest |= part.contains(Preference.SHORTEST);
      if (part.hasGroups() || (longest && shortest)) {
        if (start < i) {
          chunks.add(new Sequence(parts.subList(start, i)));
        }
        chunks.add(part);
        start = i + 1;
        longest = false;
        shortest = false;
      }
    }
    if (start < parts.size()) {
      chunks.add(new Sequence(parts.subList(start, parts.size())));
    }
    return chunks;
  }

  /** Only the last repetition counts for the groups. */
  private void dissectRepeat(Repeat repeat, int from, int to) {
    RegexNode body = repeat.body();
    if (repeat.fewest() > 0) {
      dissect(
          body,
          endOf(repeat.lessOne(), from, reach(body, only(to), false), repeat.preference()),
          to);
    } else if (from < to) {
      int start = from;
      Repeat rest = repeat.lessOne();
      BitSet restStarts = reach(rest, only(to), false);
      while (true) {
        restStarts.clear(start);
        int end = endOf(body, start, restStarts, body.preference());
        if (end == to) {
          break;
        }
        start = end;
        if (rest.most() != Repeat.UNBOUNDED) {
          rest = rest.lessOne();
          restStarts = reach(rest, only(to), false);
        }
      }
      dissect(body, start, to);
    } else if (body.preference() != Preference.SHORTEST && matches(body, from, to)) {
      dissect(body, from, to);
    }
  }

  private int endOf(RegexNode node, int from, BitSet allowed, Preference preference) {
    BitSet ends = reach(node, only(from), true);
    ends.and(allowed);
    return preference == Preference.SHORTEST ? ends.nextSetBit(0) : ends.length() - 1;
  }

  private boolean matches(RegexNode node, int from, int to) {
    return reach(node, only(from), true).get(to);
  }

  /**
   * A new set of the positions at which the node's matches end if they start at these, or
   * backwards, start if they end at these.
   */
  private BitSet reach(RegexNode node, BitSet positions, boolean forwards) {
    RowSizeAndCancellationGuard.checkCancelled();
    BitSet reached = new BitSet();
    switch (node) {
      case Characters characters ->
          positions.stream()
              .map(at -> step(characters, at, forwards))
              .filter(at -> at >= 0)
              .forEach(reached::set);
      case Anchor anchor ->
          positions.stream().filter(at -> holds(anchor, offset + at)).forEach(reached::set);
      case Group(int _, RegexNode body) -> reached = reach(body, positions, forwards);
      case Alternatives(List<RegexNode> branches) -> {
        for (RegexNode branch : branches) {
          reached.or(reach(branch, positions, forwards));
        }
      }
      case Sequence(List<RegexNode> parts) -> {
        reached.or(positions);
        for (RegexNode part : forwards ? parts : parts.reversed()) {
          reached = reach(part, reached, forwards);
        }
      }
      case Repeat repeat -> reached = repeated(repeat, positions, forwards);
    }
    return reached;
  }

  private BitSet repeated(Repeat repeat, BitSet positions, boolean forwards) {
    BitSet fresh = positions;
    for (int count = 0; count < repeat.fewest(); count++) {
      fresh = reach(repeat.body(), fresh, forwards);
    }
    BitSet reached = new BitSet();
    if (repeat.body() instanceof Characters characters && repeat.most() == Repeat.UNBOUNDED) {
      fresh.stream()
          .forEach(
              start -> {
                for (int at = start;
                    at >= 0 && !reached.get(at);
                    at = step(characters, at, forwards)) {
                  reached.set(at);
                }
              });
      return reached;
    }
    reached.or(fresh);
    for (int count = repeat.fewest(); count < repeat.most() && !fresh.isEmpty(); count++) {
      fresh = reach(repeat.body(), fresh, forwards);
      fresh.andNot(reached);
      reached.or(fresh);
    }
    return reached;
  }

  /** The position beyond the next character if that is one of these, and otherwise -1. */
  private int step(Characters characters, int at, boolean forwards) {
    if (at == (forwards ? length : 0)) {
      return -1;
    }
    int character = forwards ? text.codePointAt(offset + at) : text.codePointBefore(offset + at);
    return characters.has(character)
        ? at + (forwards ? 1 : -1) * Character.charCount(character)
        : -1;
  }

  private boolean holds(Anchor anchor, int at) {
    return switch (anchor) {
      case TEXT_START -> at == 0;
      case TEXT_END -> at == text.length();
      case LINE_START -> at == 0 || text.charAt(at - 1) == '\n';
      case LINE_END -> at == text.length() || text.charAt(at) == '\n';
      case WORD_EDGE -> isInWord(at - 1) != isInWord(at);
      case NO_WORD_EDGE -> isInWord(at - 1) == isInWord(at);
    };
  }

  private boolean isInWord(int at) {
    char character = 0 <= at && at < text.length() ? text.charAt(at) : ' ';
    return character == '_' || (character < 0x80 && Character.isLetterOrDigit(character));
  }

  private static BitSet only(int position) {
    BitSet set = new BitSet();
    set.set(position);
    return set;
  }
}
