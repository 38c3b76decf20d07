package io.stowage.cli.night;

/** What a job reads if a later file creates or replaces its input. */
public enum FileOrder {
  /** The new rows, unless the job may be saving the old ones. Then the night is refused. */
  UNSTATED,
  /** The old rows. */
  GIVEN,
  /** The new rows. */
  DEPENDENCIES
}
