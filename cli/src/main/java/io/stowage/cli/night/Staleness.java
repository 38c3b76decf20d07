package io.stowage.cli.night;

import io.stowage.catalog.job.JobReceipt;

/**
 * Why a step cannot run.
 *
 * @param name the table, export or input that is in the way
 * @param detail what more is known of the cause, or empty
 */
record Staleness(Staleness.Cause cause, String name, String detail) {
  /** Stands for all of a step's external inputs. */
  static final String FILES = ".files";

  /** The detail of an edit that has left no rows. */
  static final String DROPPED = "it has been dropped";

  /** There are no others. */
  enum Cause {
    EDITED("somebody else has edited %s, which would have to be put back"),
    /** Of the night itself or of its series, so nobody else is to blame. */
    UNREPEATABLE("a write to %s cannot be undone and made again"),
    EXPIRED("the version of %s that it needs has expired"),
    UNKEPT("the version of %s that it needs has expired or was never kept"),
    FORBIDDEN("a write to %s cannot be undone without the right to read its earlier version"),
    GONE("an input is gone or cannot be read"),
    OUTSIDE("a write to %s, outside the cluster, cannot be undone");

    private final String text;

    Cause(String text) {
      this.text = text;
    }
  }

  Staleness(Cause cause, String name) {
    this(cause, name, "");
  }

  /** As the user knows it. */
  String object() {
    return name.replace(JobReceipt.EXPORT, "").replace(JobReceipt.OUTSIDE, "");
  }

  @Override
  public String toString() {
    return cause.text.replace("%s", object()) + (detail.isEmpty() ? "" : " (" + detail + ")");
  }
}
