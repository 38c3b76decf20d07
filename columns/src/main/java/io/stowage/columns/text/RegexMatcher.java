package io.stowage.columns.text;

import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.ArrayWriter;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression of PostgreSQL. Automata find its matches in linear time, which rules out
 * back-references and look-around. One reads the text backwards and marks where matches start,
 * another reads on from a start to its end, and {@link RegexDissector} finds the groups. For one
 * thread at a time.
 */
public final class RegexMatcher {
  /** The most characters of an expression, and the most instructions of its program. */
  private static final int LARGEST_PROGRAM = 20_000;

  /** The work of finding the groups grows with their number times the size of the program. */
  private static final int MOST_POSITIONS = 1 << 20;

  private static final int AUTOMATON_BYTES = 256 << 10;

  private final RegexAutomaton search;
  private final RegexAutomaton toStarts;
  private final RegexAutomaton toEnd;
  private final RegexDissector dissector;
  private final int groupCount;
  private final boolean prefersShortest;
  private final boolean isAnchored;
  private final boolean global;
  private final BitSet starts = new BitSet();

  public RegexMatcher(String expression, String flags) {
    if (expression.length() > LARGEST_PROGRAM) {
      throw tooComplex();
    }
    try {
      RegexParser parser = new RegexParser(expression, flags);
      RegexNode tree = parser.parse();
      groupCount = parser.groups();
      if (tree.size() > LARGEST_PROGRAM || (tree.size() + 1) * groupCount > MOST_POSITIONS) {
        throw tooComplex();
      }
      prefersShortest = tree.preference() == RegexNode.Preference.SHORTEST;
      isAnchored =
          tree instanceof RegexNode.Sequence(List<RegexNode> parts)
              && parts.indexOf(RegexNode.Anchor.TEXT_START) == 0;
      toEnd = new RegexAutomaton(tree, true, false, AUTOMATON_BYTES);
      search = isAnchored ? toEnd : new RegexAutomaton(tree, true, true, AUTOMATON_BYTES);
      toStarts = new RegexAutomaton(tree, false, true, AUTOMATON_BYTES);
      dissector = new RegexDissector(tree, groupCount);
    } catch (StackOverflowError _) {
      throw tooComplex();
    }
    global = flags.contains("g");
  }

  public boolean hasGroups() {
    return groupCount > 0;
  }

  public boolean isFoundIn(Utf8Slice text) {
    return search.run(text, text.from, text.to, true, null) >= 0;
  }

  /** A group of the first match, or null if there is none. */
  public @Nullable Utf8Slice group(Utf8Slice text, long group) {
    findStarts(text);
    int start = nextStart(text, text.from);
    int end = endFrom(text, start);
    if (end < 0 || group < 0 || group > groupCount) {
      return null;
    }
    if (group == 0) {
      return new Utf8Slice(text.bytes, start, end);
    }
    dissect(text, start, end);
    return dissector.group((int) group);
  }

  /**
   * Writes the text with its first match replaced, or with flag g all. {@code \1} and {@code \&}
   * name what matched.
   */
  public void replace(Utf8Slice text, Utf8Slice replacement, TextVectorBuilder out) {
    findStarts(text);
    int copied = text.from;
    int start = nextStart(text, text.from);
    for (int end = endFrom(text, start); end >= 0; end = endFrom(text, start)) {
      out.extend(text.bytes, copied, start);
      expand(replacement, text, start, end, out);
      copied = end;
      start = global ? nextStart(text, Math.max(end, start + 1)) : -1;
    }
    out.extend(text.bytes, copied, text.to);
  }

  /**
   * Adds the parts between the matches to an array. An empty match does not count at either end of
   * the text, or right after another.
   */
  public void split(Utf8Slice text, ArrayWriter parts) {
    findStarts(text);
    int copied = text.from;
    int start = nextStart(text, text.from);
    for (int end = endFrom(text, start); end >= 0; end = endFrom(text, start)) {
      if (start < text.to && end > copied) {
        parts.addString(text.bytes, copied, start);
        copied = end;
      }
      start = nextStart(text, Math.max(end, start + 1));
    }
    parts.addString(text.bytes, copied, text.to);
  }

  /** Adds the array of the first match's groups, or with flag g one for each match. */
  public void collectMatches(Utf8Slice text, ArrayWriter matches) {
    findStarts(text);
    ArrayWriter groups = new ArrayWriter();
    int start = nextStart(text, text.from);
    for (int end = endFrom(text, start); end >= 0; end = endFrom(text, start)) {
      groups.buffer().clear();
      if (hasGroups()) {
        dissect(text, start, end);
      } else {
        groups.addString(text.bytes, start, end);
      }
      for (int group = 1; group <= groupCount; group++) {
        Utf8Slice part = dissector.group(group);
        if (part == null) {
          groups.addNull();
        } else {
          part.addTo(groups);
        }
      }
      matches.addString(groups.buffer().bytes(), 0, groups.buffer().size());
      start = global ? nextStart(text, Math.max(end, start + 1)) : -1;
    }
  }

  private void expand(
      Utf8Slice replacement, Utf8Slice text, int start, int end, TextVectorBuilder out) {
    RowSizeAndCancellationGuard.checkCancelled();
    byte[] bytes = replacement.bytes;
    boolean isDissected = false;
    int copied = replacement.from;
    int at = copied;
    while (at + 1 < replacement.to) {
      if (bytes[at] != '\\') {
        at++;
        continue;
      }
      int group = "&123456789".indexOf(bytes[at + 1]);
      if (group >= 0 || bytes[at + 1] == '\\') {
        out.extend(bytes, copied, group >= 0 ? at : at + 1);
        copied = at + 2;
      }
      if (group == 0) {
        out.extend(text.bytes, start, end);
      } else if (group > 0 && group <= groupCount) {
        if (!isDissected) {
          dissect(text, start, end);
          isDissected = true;
        }
        Utf8Slice part = dissector.group(group);
        if (part != null) {
          part.writeTo(out);
        }
      }
      at += 2;
    }
    out.extend(bytes, copied, replacement.to);
  }

  /** An anchored expression has one candidate, from which there may be no match. */
  private void findStarts(Utf8Slice text) {
    starts.clear();
    if (isAnchored) {
      starts.set(0);
    } else {
      var _ = toStarts.run(text, text.to, text.from, false, starts);
    }
  }

  private int nextStart(Utf8Slice text, int from) {
    int found = starts.nextSetBit(from - text.from);
    return found < 0 ? -1 : text.from + found;
  }

  private int endFrom(Utf8Slice text, int start) {
    return start < 0 ? -1 : toEnd.run(text, start, text.to, prefersShortest, null);
  }

  private void dissect(Utf8Slice text, int start, int end) {
    try {
      dissector.dissect(text, start, end);
    } catch (StackOverflowError _) {
      throw tooComplex();
    }
  }

  private static StowageException tooComplex() {
    return new StowageException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the regular expression is too complex; use a shorter one, or smaller counts");
  }
}
