package io.stowage.model.type;

/**
 * How the values of a type are held. Code that hashes, sorts, encodes or copies values switches on
 * this, and so need not know the types themselves.
 */
public enum PhysicalForm {
  /** A signed 64-bit integer, which is ordered as one. */
  LONG,
  /** A floating-point number. -0.0 equals 0.0, and NaN lies above infinity. */
  DOUBLE,
  /** An exact decimal number. */
  NUMERIC,
  /** A string of bytes, which is ordered by its unsigned bytes. */
  BYTES
}
