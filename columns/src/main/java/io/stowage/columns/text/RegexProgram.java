package io.stowage.columns.text;

import io.stowage.columns.text.RegexNode.Alternatives;
import io.stowage.columns.text.RegexNode.Anchor;
import io.stowage.columns.text.RegexNode.Characters;
import io.stowage.columns.text.RegexNode.Group;
import io.stowage.columns.text.RegexNode.Neighbour;
import io.stowage.columns.text.RegexNode.Range;
import io.stowage.columns.text.RegexNode.Repeat;
import io.stowage.columns.text.RegexNode.Sequence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An expression as a nondeterministic automaton, by Thompson's construction, that reads either
 * forwards or backwards. An instruction takes a character, tests an anchor, or forks.
 */
final class RegexProgram {
  /** The instruction at which a match is complete. */
  static final int MATCH = 0;

  /** Without a test, it goes on at both {@code next} and {@code fork}. */
  private record Instruction(@Nullable RegexNode test, int next, int fork) {}

  private final List<Instruction> instructions = new ArrayList<>();
  private final boolean forwards;
  private final int entry;

  RegexProgram(RegexNode node, boolean forwards) {
    this.forwards = forwards;
    instructions.add(new Instruction(null, MATCH, MATCH));
    entry = compile(node, MATCH);
  }

  int entry() {
    return entry;
  }

  boolean hasAnchors() {
    return instructions.stream().anyMatch(instruction -> instruction.test() instanceof Anchor);
  }

  /** The code points at which the outcome of some test changes. */
  IntStream boundaries() {
    return instructions.stream()
        .map(Instruction::test)
        .distinct()
        .flatMap(
            test ->
                test instanceof Characters(List<Range> ranges) ? ranges.stream() : Stream.empty())
        .flatMapToInt(range -> IntStream.of(range.first(), range.last() + 1));
  }

  /** All instructions that these lead to without a character, between the one read and the next. */
  BitSet closure(BitSet from, Neighbour behind, Neighbour ahead) {
    BitSet reached = new BitSet();
    Deque<Integer> open = new ArrayDeque<>();
    from.stream().forEach(open::push);
    while (!open.isEmpty()) {
      int at = open.pop();
      if (!reached.get(at)) {
        reached.set(at);
        Instruction instruction = instructions.get(at);
        if (instruction.test() == null
            || (instruction.test() instanceof Anchor anchor
                && (forwards
                    ? anchor.holdsBetween(behind, ahead)
                    : anchor.holdsBetween(ahead, behind)))) {
          open.push(instruction.next());
          open.push(instruction.fork());
        }
      }
    }
    return reached;
  }

  /** Where these instructions go on after taking a character. */
  BitSet step(BitSet from, int codePoint) {
    BitSet reached = new BitSet();
    for (int at = from.nextSetBit(0); at >= 0; at = from.nextSetBit(at + 1)) {
      Instruction instruction = instructions.get(at);
      if (instruction.test() instanceof Characters characters && characters.has(codePoint)) {
        reached.set(instruction.next());
      }
    }
    return reached;
  }

  /** Returns the first instruction of a node that is followed by {@code next}. */
  private int compile(RegexNode node, int next) {
    int first = next;
    switch (node) {
      case Characters _, Anchor _ -> first = add(node, next, next);
      case Group(int _, RegexNode body) -> first = compile(body, next);
      case Sequence(List<RegexNode> parts) -> {
        for (RegexNode part : forwards ? parts.reversed() : parts) {
          first = compile(part, first);
        }
      }
      case Alternatives(List<RegexNode> branches) -> {
        first = compile(branches.getFirst(), next);
        for (RegexNode branch : branches.subList(1, branches.size())) {
          first = add(null, compile(branch, next), first);
        }
      }
      case Repeat repeat -> first = compileRepeat(repeat, next);
    }
    return first;
  }

  private int compileRepeat(Repeat repeat, int next) {
    int first = next;
    int required = repeat.fewest();
    if (repeat.most() == Repeat.UNBOUNDED) {
      int loop = add(null, next, next);
      int body = compile(repeat.body(), loop);
      instructions.set(loop, new Instruction(null, body, next));
      first = required-- > 0 ? body : loop;
    } else {
      for (int count = required; count < repeat.most(); count++) {
        first = add(null, compile(repeat.body(), first), next);
      }
    }
    for (int count = 0; count < required; count++) {
      first = compile(repeat.body(), first);
    }
    return first;
  }

  private int add(@Nullable RegexNode test, int next, int fork) {
    instructions.add(new Instruction(test, next, fork));
    return instructions.size() - 1;
  }
}
