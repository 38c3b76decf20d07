package io.stowage.protocol.link;

import io.stowage.model.stage.ImmutableBytes;
import java.util.List;
import java.util.OptionalInt;

/**
 * Asks about the rows of some blocks by their fingerprints, which are short hashes of their keys.
 *
 * @param keys positions among the reader's columns
 * @param stateMarker the column that is not NULL in a row which stands for several
 * @param range fingerprints are numbers from zero up to this
 */
public record FingerprintQuery(
    List<Integer> keys, OptionalInt stateMarker, int range, Question question) {
  public FingerprintQuery {
    keys = List.copyOf(keys);
  }

  /** What the holder sends instead of the blocks. */
  public sealed interface Question {}

  /** Two ascending lists of the fingerprints below this: those of single rows, and of states. */
  public record ListBelow(int limit) implements Question {}

  /** Blocks of the rows that have one of the fingerprints in this list. */
  public record RowsWith(ImmutableBytes fingerprints) implements Question {}

  public FingerprintQuery asking(Question other) {
    return new FingerprintQuery(keys, stateMarker, range, other);
  }
}
