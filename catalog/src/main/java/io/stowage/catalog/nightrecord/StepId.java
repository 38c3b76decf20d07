package io.stowage.catalog.nightrecord;

/** One step of one night. */
public record StepId(long night, long step) {
  /** Stands for whoever writes outside any night. */
  public static final StepId NOBODY = new StepId(0, 0);
}
