package io.stowage.columns.text;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A LIKE pattern, cut into segments at each {@code %}. The first segment must match at the start
 * and the last at the end; each of the others is taken where it first occurs. So nothing is tried
 * twice, and a prefix, a suffix or an infix costs one comparison or one search.
 */
public final class LikePattern {
  /** Limits memory: the objects for one wildcard take about a hundred bytes. */
  private static final int MOST_WILDCARDS = 10_000;

  /**
   * The JVM's substring search cannot be cancelled, and may compare the whole literal at every
   * position, so the literal is kept short.
   */
  private static final int MAX_SEARCH_LITERAL_BYTES = 32;

  private final Segment[] segments;

  /**
   * The start of the longest literal between two {@code %}, one character for each byte; or empty.
   */
  private final String searchLiteral;

  /** The escape is one character, or empty for none. */
  public LikePattern(String pattern, String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw badEscape("invalid escape string: it must be empty or one character");
    }
    int escapeCode = escape.isEmpty() ? -1 : escape.codePointAt(0);
    List<Segment> cut = new ArrayList<>();
    List<Utf8Slice> literals = new ArrayList<>();
    StringBuilder literal = new StringBuilder();
    boolean escaped = false;
    int wildcards = 0;
    for (int at = 0; at < pattern.length(); ) {
      int code = pattern.codePointAt(at);
      at += Character.charCount(code);
      if (!escaped && code == escapeCode) {
        escaped = true;
      } else if (escaped || (code != '%' && code != '_')) {
        literal.appendCodePoint(code);
        escaped = false;
      } else if (++wildcards > MOST_WILDCARDS) {
        throw new StowageException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a LIKE pattern may have %d wildcards at most; use a simpler one"
                .formatted(MOST_WILDCARDS));
      } else {
        literals.add(Utf8Slice.of(literal.toString()));
        literal.setLength(0);
        if (code == '%') {
          cut.add(new Segment(literals));
          literals.clear();
        }
      }
    }
    if (escaped) {
      throw badEscape("LIKE pattern must not end with escape character");
    }
    literals.add(Utf8Slice.of(literal.toString()));
    cut.add(new Segment(literals));
    segments = cut.toArray(Segment[]::new);
    searchLiteral =
        cut.stream()
            .limit(cut.size() - 1L)
            .skip(1)
            .flatMap(segment -> Arrays.stream(segment.literals))
            .map(
                part ->
                    bytewise(
                        part.bytes,
                        part.from,
                        part.from + Math.min(part.octets(), MAX_SEARCH_LITERAL_BYTES)))
            .max(Comparator.comparingInt(String::length))
            .orElse("");
  }

  /**
   * Matches every row. If the rows are contiguous in their buffer, the whole buffer is searched for
   * the pattern's longest literal, which the JVM does with vector instructions. Only the rows that
   * contain it are then matched in full.
   */
  public LongVector matchAll(TextVector text) {
    if (searchLiteral.isEmpty() || text.codes() != null) {
      return LongVector.generate(text.size(), row -> matches(Utf8Slice.at(text, row)) ? 1 : 0);
    }
    long[] matches = new long[text.size()];
    int[] offsets = text.entries().offsets();
    int base = offsets[0];
    String all = bytewise(text.bytes(), base, offsets[text.size()]);
    int row = 0;
    for (int at = all.indexOf(searchLiteral);
        at >= 0;
        at = all.indexOf(searchLiteral, offsets[++row] - base)) {
      while (offsets[row + 1] - base <= at) {
        row++;
      }
      matches[row] = matches(Utf8Slice.at(text, row)) ? 1 : 0;
    }
    return LongVector.of(matches);
  }

  public boolean matches(Utf8Slice text) {
    int at = segments[0].endOfMatchAt(text, text.from);
    int last = segments.length - 1;
    if (last == 0) {
      return at == text.to;
    }
    for (int s = 1; s < last && at >= 0; s++) {
      at = segments[s].endOfFirstMatch(text, at);
    }
    return at >= 0 && segments[last].matchesEnd(text, at);
  }

  private static String bytewise(byte[] bytes, int from, int to) {
    return new String(bytes, from, to - from, StandardCharsets.ISO_8859_1);
  }

  private static StowageException badEscape(String message) {
    return new StowageException(SqlState.INVALID_ESCAPE_SEQUENCE, message);
  }

  /**
   * The part of a pattern between two {@code %}: literals, possibly empty, that are separated by
   * {@code _}.
   */
  private static final class Segment {
    private final Utf8Slice[] literals;
    private final int characters;

    Segment(List<Utf8Slice> literals) {
      this.literals = literals.toArray(Utf8Slice[]::new);
      characters = literals.stream().mapToInt(Utf8Slice::characters).sum() + literals.size() - 1;
    }

    /** Returns the end of a match that begins at {@code start}, or -1 if there is none. */
    int endOfMatchAt(Utf8Slice text, int start) {
      if (characters == 0) {
        return start;
      }
      return text.hasAt(start, literals[0]) ? endOfRest(text, start) : -1;
    }

    /** Returns the end of the first match at or after {@code from}, or -1 if there is none. */
    int endOfFirstMatch(Utf8Slice text, int from) {
      int start = text.find(literals[0], from);
      while (start >= 0) {
        Utf8Slice.checkCancelledBeforeReading(characters);
        int end = endOfRest(text, start);
        if (end >= 0 || start == text.to) {
          return end;
        }
        start = text.find(literals[0], text.after(start, 1));
      }
      return -1;
    }

    boolean matchesEnd(Utf8Slice text, int from) {
      int start = text.to;
      if (literals.length == 1) {
        start -= literals[0].octets();
      } else {
        for (int i = 0; i < characters && start > from; i++) {
          start = text.before(start);
        }
      }
      return start >= from && endOfMatchAt(text, start) == text.to;
    }

    /**
     * Matches the rest of the segment, from a position where its first literal is known to match.
     */
    private int endOfRest(Utf8Slice text, int start) {
      int at = start + literals[0].octets();
      for (int i = 1; i < literals.length; i++) {
        int next = text.after(at, 1);
        if (next == at || !text.hasAt(next, literals[i])) {
          return -1;
        }
        at = next + literals[i].octets();
      }
      return at;
    }
  }
}
