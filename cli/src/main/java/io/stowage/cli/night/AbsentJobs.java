package io.stowage.cli.night;

/** What the user says of the jobs that a night has done, and that the command does not have. */
public enum AbsentJobs {
  /** Where that matters and the paths and parameters do not tell, the night is stale. */
  UNSTATED,
  /** The command's files and parameters correct theirs. */
  UNDO,
  /** What they wrote stays, unless their own file corrects them. */
  KEEP
}
