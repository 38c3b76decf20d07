package io.stowage.model.table;

/**
 * Names one immutable file, on whichever worker it is. Never reused.
 *
 * @param attempt the catalog-wide number of the attempt that wrote it, which tells whether an
 *     unpublished file may still be wanted
 * @param task the run of a task in that attempt
 * @param sequence counts the files of that task
 */
public record FileId(long attempt, int task, int sequence) {
  @Override
  public String toString() {
    return attempt + "-" + task + "-" + sequence;
  }
}
