package io.stowage.columns.text;

import io.stowage.columns.text.RegexNode.Neighbour;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link RegexProgram} over UTF-8 as a deterministic automaton, whose states are made as the
 * texts reach them. A character then costs one lookup, and never more than one pass over the
 * program.
 *
 * <p>An anchor such as {@code $} looks at the next character. So it is a transition, and not a
 * state, that says whether a match was complete just before its character. The end of the text
 * counts as one more character.
 */
final class RegexAutomaton {
  /**
   * The state from which nothing matches. A state's number is where its row of the table starts.
   */
  private static final int DEAD = 0;

  private static final int UNKNOWN = -1;
  private static final int CHARACTERS_PER_CHECK = 256;
  private static final int ASCII = 0x80;
  private static final int STATE_OVERHEAD_BYTES = 120;

  /** The ranges that anchors tell apart begin at these. */
  private static final String NEIGHBOUR_BOUNDARIES = "\n\0130:A[_`a{";

  private static final Neighbour[] ASCII_NEIGHBOURS =
      IntStream.range(0, ASCII)
          .mapToObj(RegexAutomaton::neighbourOfAscii)
          .toArray(Neighbour[]::new);

  private record State(BitSet instructions, Neighbour behind) {}

  private final RegexProgram program;
  private final boolean forwards;
  private final boolean searches;
  private final boolean hasAnchors;
  private final int roomBytes;

  /** The first code point of each class of characters that the program treats alike. */
  private final int[] classStarts;

  private final byte[] asciiClasses = new byte[ASCII];
  private final List<State> states = new ArrayList<>();
  private final Map<State, Integer> numbers = new HashMap<>();
  private final int[] starts = new int[Neighbour.values().length];

  /** Twice the next state, and one more if a match was complete. */
  private int[] table = new int[0];

  private int usedBytes;

  /**
   * An automaton that {@code searches} lets a match begin anywhere, and not only where it starts
   * reading. It forgets its states whenever they exceed {@code roomBytes}.
   */
  RegexAutomaton(RegexNode node, boolean forwards, boolean searches, int roomBytes) {
    this.program = new RegexProgram(node, forwards);
    this.forwards = forwards;
    this.searches = searches;
    this.roomBytes = roomBytes;
    this.hasAnchors = program.hasAnchors();
    this.classStarts =
        IntStream.concat(
                program.boundaries(), ("\0" + (hasAnchors ? NEIGHBOUR_BOUNDARIES : "")).chars())
            .distinct()
            .sorted()
            .toArray();
    for (int character = 0; character < ASCII; character++) {
      asciiClasses[character] = (byte) classOf(character);
    }
    forget();
  }

  /**
   * Reads from a position, and returns where the farthest match is complete, or -1.
   *
   * @param nearest whether to stop at the first match instead
   * @param all is given each position at which one is complete, as its distance from the lower of
   *     {@code start} and {@code limit}
   */
  int run(Utf8Slice text, int start, int limit, boolean nearest, @Nullable BitSet all) {
    byte[] bytes = text.bytes;
    int direction = forwards ? 1 : -1;
    int ahead = forwards ? 0 : -1;
    int edge = forwards ? text.to : text.from;
    int state =
        startState(
            start == (forwards ? text.from : text.to)
                ? Neighbour.NONE
                : neighbourOf(bytes[start - 1 - ahead]));
    int found = -1;
    int at = start;
    for (int read = 1; ; read++) {
      if ((read & (CHARACTERS_PER_CHECK - 1)) == 0) {
        RowSizeAndCancellationGuard.checkCancelled();
      }
      int step = direction;
      int type = classStarts.length;
      if (at != edge) {
        int first = bytes[at + ahead];
        if (first >= 0) {
          type = asciiClasses[first];
        } else {
          int lead = at + ahead;
          while (Utf8Slice.isContinuation(bytes[lead])) {
            lead--;
          }
          int length = Integer.numberOfLeadingZeros(~bytes[lead]) - 24;
          type = classOf(codePoint(bytes, lead, length));
          step *= length;
        }
      }
      int move = table[state + type];
      if (move == UNKNOWN) {
        move = learn(state, type);
      }
      if ((move & 1) != 0) {
        found = at;
        if (nearest) {
          return found;
        }
        if (all != null) {
          all.set(at - Math.min(start, limit));
        }
      }
      state = move >> 1;
      if (at == limit || state == DEAD) {
        return found;
      }
      at += step;
    }
  }

  private static int codePoint(byte[] bytes, int lead, int length) {
    int codePoint = bytes[lead] & (0x7f >> length);
    for (int i = 1; i < length; i++) {
      codePoint = codePoint << 6 | (bytes[lead + i] & 0x3f);
    }
    return codePoint;
  }

  private int classOf(int codePoint) {
    int found = Arrays.binarySearch(classStarts, codePoint);
    return found >= 0 ? found : -found - 2;
  }

  private Neighbour neighbourOf(int character) {
    if (!hasAnchors) {
      return Neighbour.NONE;
    }
    return character >= 0 && character < ASCII ? ASCII_NEIGHBOURS[character] : Neighbour.OTHER;
  }

  private static Neighbour neighbourOfAscii(int character) {
    if (character == '_' || Character.isLetterOrDigit(character)) {
      return Neighbour.WORD;
    }
    return character == '\n' ? Neighbour.NEWLINE : Neighbour.OTHER;
  }

  @SuppressWarnings("EnumOrdinal") // This is looked up for every text.
  private int startState(Neighbour behind) {
    if (starts[behind.ordinal()] == UNKNOWN) {
      BitSet entry = new BitSet();
      entry.set(program.entry());
      starts[behind.ordinal()] = numberOf(new State(entry, behind));
    }
    return starts[behind.ordinal()];
  }

  private int learn(int number, int type) {
    RowSizeAndCancellationGuard.checkCancelled();
    State state = states.get(number / (classStarts.length + 1));
    boolean atEdge = type == classStarts.length;
    Neighbour ahead = atEdge ? Neighbour.NONE : neighbourOf(classStarts[type]);
    BitSet active = program.closure(state.instructions(), state.behind(), ahead);
    BitSet next = atEdge ? new BitSet() : program.step(active, classStarts[type]);
    if (searches) {
      next.set(program.entry());
    }
    boolean isFull = usedBytes > roomBytes;
    if (isFull) {
      forget();
    }
    int move =
        2 * (next.isEmpty() ? DEAD : numberOf(new State(next, ahead)))
            + (active.get(RegexProgram.MATCH) ? 1 : 0);
    if (!isFull) {
      table[number + type] = move;
    }
    return move;
  }

  private int numberOf(State state) {
    Integer known = numbers.get(state);
    if (known != null) {
      return known;
    }
    int width = classStarts.length + 1;
    int number = states.size() * width;
    if (table.length < number + width) {
      table = Arrays.copyOf(table, 2 * (number + width));
    }
    Arrays.fill(table, number, number + width, UNKNOWN);
    states.add(state);
    numbers.put(state, number);
    usedBytes +=
        STATE_OVERHEAD_BYTES + Integer.BYTES * width + state.instructions().size() / Byte.SIZE;
    return number;
  }

  private void forget() {
    states.clear();
    numbers.clear();
    Arrays.fill(starts, UNKNOWN);
    usedBytes = 0;
    var _ = numberOf(new State(new BitSet(), Neighbour.NONE));
  }
}
