package io.stowage.coordinator.external;

/** What a plan assumes of CSV files, which only reading them proves. */
enum CsvTrust {
  /** The first rows show the types, and a row starts after any line break. */
  SAMPLE_AND_CUTS,
  SAMPLE,
  NOTHING
}
