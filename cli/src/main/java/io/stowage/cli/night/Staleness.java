package io.stowage.cli.night;

import io.stowage.catalog.job.JobReceipt;

/**
 * Why a step cannot run.
 *
 * @param name the table, export or input that is in the way
 */
record Staleness(Staleness.Cause cause, String name) {
  /** Stands for all of a step's external inputs. */
  static final String FILES = ".files";

  /** There are no others. */
  enum Cause {
    EDITED("somebody else has edited %s, which would have to be put back"),
    EXPIRED("the version of %s that it needs has expired"),
    GONE("an input is gone or cannot be read"),
    OUTSIDE("a write to %s, outside the cluster, cannot be undone");

    private final String text;

    Cause(String text) {
      this.text = text;
    }
  }

  @Override
  public String toString() {
    return cause.text.replace(
        "%s", name.replace(JobReceipt.EXPORT, "").replace(JobReceipt.OUTSIDE, ""));
  }
}
