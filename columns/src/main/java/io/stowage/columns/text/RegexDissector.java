package io.stowage.columns.text;

import io.stowage.columns.text.RegexNode.Alternatives;
import io.stowage.columns.text.RegexNode.Anchor;
import io.stowage.columns.text.RegexNode.Characters;
import io.stowage.columns.text.RegexNode.Group;
import io.stowage.columns.text.RegexNode.Preference;
import io.stowage.columns.text.RegexNode.Repeat;
import io.stowage.columns.text.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a match among the groups of its expression by PostgreSQL's rule: from left to right, each
 * part takes as much as leaves the rest a match, or as little if it prefers the shortest. So in
 * {@code (Mr|Mrs).*} the group takes {@code Mrs}, where most libraries would take the first branch.
 *
 * <p>To divide a text between two parts, it reads the first forwards and the rest backwards, and
 * chooses among the positions at which both are complete.
 */
final class RegexDissector {
  /** Beyond this many instructions in all, automata are made for one use. */
  private static final int MOST_KEPT_INSTRUCTIONS = 50_000;

  private static final int INSTRUCTIONS_PER_AUTOMATON = 500;
  private static final int AUTOMATON_BYTES = 32 << 10;

  private final Step whole;
  private final int[] bounds;
  private final BitSet ends = new BitSet();
  private final BitSet restStarts = new BitSet();
  private Utf8Slice text = Utf8Slice.of("");
  private double keptInstructions;

  /** Finds the groups within a part that has matched between two positions. */
  private interface Step {
    void dissect(int from, int to);
  }

  /** A part of the expression, whose automaton is made when it is first needed. */
  private final class Part {
    private final Supplier<RegexNode> node;
    private final boolean forwards;
    private @Nullable RegexAutomaton kept;

    Part(Supplier<RegexNode> node, boolean forwards) {
      this.node = node;
      this.forwards = forwards;
    }

    /** Sets the positions, counted from {@code from}, at which a match from one end is complete. */
    BitSet reach(int from, int to, BitSet positions) {
      positions.clear();
      var _ = automaton().run(text, forwards ? from : to, forwards ? to : from, false, positions);
      return positions;
    }

    private RegexAutomaton automaton() {
      if (kept != null) {
        return kept;
      }
      var made = new RegexAutomaton(node.get(), forwards, false, AUTOMATON_BYTES);
      keptInstructions += INSTRUCTIONS_PER_AUTOMATON + node.get().size();
      kept = keptInstructions <= MOST_KEPT_INSTRUCTIONS ? made : null;
      return made;
    }
  }

  RegexDissector(RegexNode tree, int groups) {
    bounds = new int[2 * (groups + 1)];
    whole = stepOf(new Group(0, tree));
  }

  /** Divides a match. */
  void dissect(Utf8Slice matched, int from, int to) {
    text = matched;
    Arrays.fill(bounds, -1);
    whole.dissect(from, to);
  }

  /** What a group has taken of the latest match, or null if it had no part in that. */
  @Nullable Utf8Slice group(int number) {
    return bounds[2 * number] < 0
        ? null
        : new Utf8Slice(text.bytes, bounds[2 * number], bounds[2 * number + 1]);
  }

  private Step stepOf(RegexNode node) {
    Step nothing = (_, _) -> {};
    if (!node.hasGroups()) {
      return nothing;
    }
    return switch (node) {
      case Characters _, Anchor _ -> nothing;
      case Group(int number, RegexNode body) -> {
        Step inner = stepOf(body);
        yield (from, to) -> {
          bounds[2 * number] = from;
          bounds[2 * number + 1] = to;
          inner.dissect(from, to);
        };
      }
      case Alternatives(List<RegexNode> branches) -> stepOfAlternatives(branches);
      case Sequence(List<RegexNode> parts) -> stepOfSequence(chunks(parts));
      case Repeat repeat ->
          repeat.fewest() > 0 ? stepOfLastRepetition(repeat) : stepOfRepetitions(repeat);
    };
  }

  private Step stepOfAlternatives(List<RegexNode> branches) {
    List<Part> parts = branches.stream().map(branch -> new Part(() -> branch, true)).toList();
    List<Step> steps = branches.stream().map(this::stepOf).toList();
    return (from, to) -> {
      int branch = 0;
      while (branch < parts.size() - 1 && !matches(parts.get(branch), from, to)) {
        branch++;
      }
      steps.get(branch).dissect(from, to);
    };
  }

  private Step stepOfSequence(List<RegexNode> nodes) {
    List<Part> parts = nodes.stream().map(node -> new Part(() -> node, true)).toList();
    List<Part> rests =
        IntStream.range(1, nodes.size())
            .mapToObj(i -> new Part(() -> new Sequence(nodes.subList(i, nodes.size())), false))
            .toList();
    List<EvidentDivision> evident =
        IntStream.range(1, nodes.size())
            .mapToObj(
                i -> EvidentDivision.between(nodes.get(i - 1), nodes.subList(i, nodes.size())))
            .toList();
    List<Preference> preferences = nodes.stream().map(RegexNode::preference).toList();
    List<Step> steps = nodes.stream().map(this::stepOf).toList();
    return (from, to) -> {
      int start = from;
      for (int i = 0; i < rests.size(); i++) {
        int end = evident.get(i).endOf(text, start, to);
        if (end == EvidentDivision.UNKNOWN) {
          end = divide(parts.get(i), rests.get(i), start, to, preferences.get(i));
        }
        steps.get(i).dissect(start, end);
        start = end;
      }
      steps.getLast().dissect(start, to);
    };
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
  private Step stepOfLastRepetition(Repeat repeat) {
    Part earlier = new Part(repeat::lessOne, true);
    Part last = new Part(repeat::body, false);
    Preference preference = repeat.preference();
    Step inner = stepOf(repeat.body());
    return (from, to) -> inner.dissect(divide(earlier, last, from, to, preference), to);
  }

  /** Where there may be no repetition, each in turn takes what it prefers, but something. */
  private Step stepOfRepetitions(Repeat repeat) {
    Part body = new Part(repeat::body, true);
    Map<Integer, Part> rests = new HashMap<>();
    Preference preference = repeat.body().preference();
    Step inner = stepOf(repeat.body());
    return (from, to) -> {
      if (from == to) {
        if (preference != Preference.SHORTEST && matches(body, from, to)) {
          inner.dissect(from, to);
        }
        return;
      }
      int start = from;
      int end = from;
      for (Repeat rest = repeat.lessOne(); end < to; rest = rest.lessOne()) {
        start = end;
        if (start == from || rest.most() != Repeat.UNBOUNDED) {
          Repeat own = rest;
          var _ =
              rests
                  .computeIfAbsent(rest.most(), _ -> new Part(() -> own, false))
                  .reach(from, to, restStarts);
        }
        restStarts.clear(start - from);
        end = choose(body, start, to, from, preference);
      }
      inner.dissect(start, to);
    };
  }

  private int divide(Part first, Part rest, int from, int to, Preference preference) {
    if (first.reach(from, to, ends).cardinality() == 1) {
      return from + ends.nextSetBit(0);
    }
    var _ = rest.reach(from, to, restStarts);
    return from + common(0, preference);
  }

  /**
   * Where a part ends that starts at {@code start}, given the starts of the rest from {@code
   * origin} on.
   */
  private int choose(Part part, int start, int to, int origin, Preference preference) {
    var _ = part.reach(start, to, ends);
    return start + common(start - origin, preference);
  }

  /** The preferred end at which the rest can start. There is one, since the whole has matched. */
  private int common(int shift, Preference preference) {
    boolean shortest = preference == Preference.SHORTEST;
    int end = shortest ? ends.nextSetBit(0) : ends.length() - 1;
    while (!restStarts.get(Objects.checkIndex(end, Integer.MAX_VALUE) + shift)) {
      end = shortest ? ends.nextSetBit(end + 1) : ends.previousSetBit(end - 1);
    }
    return end;
  }

  private boolean matches(Part part, int from, int to) {
    return part.reach(from, to, ends).get(to - from);
  }
}
