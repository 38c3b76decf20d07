package io.stowage.columns.codec;

import java.util.List;

/**
 * How much processor time an encoder spends on saving bytes. Each level includes those before it. A
 * page says how it was encoded, so a decoder needs no level.
 */
public enum CodingLevel {
  /**
   * Frames of reference with exceptions, differences, runs and divisors: for spills, and for idle
   * links.
   */
  FAST,

  /** Adds dictionaries of numbers, and DOUBLEs as decimals: for tables. */
  STANDARD,

  /**
   * Adds entropy coding, and quotients as fractions: for when a link or a disk is the limit, and
   * cores are idle.
   */
  ENTROPY,

  /** Adds the prediction of one column from another. */
  PREDICTED;

  /** In the order of their effort. */
  public static final List<CodingLevel> ALL = List.of(values());

  public boolean includes(CodingLevel other) {
    return compareTo(other) >= 0;
  }
}
