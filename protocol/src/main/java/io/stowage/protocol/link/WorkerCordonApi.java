package io.stowage.protocol.link;

/** The calls by which an operator cordons a worker. They block, and are idempotent. */
public interface WorkerCordonApi {
  enum Progress {
    NOT_CORDONED,
    /** A stop would cost some job work. */
    NEEDED,
    MAY_STOP
  }

  /** Returns once the jobs of every coordinator that answers have had time to notice. */
  void setCordoned(boolean cordoned);

  Progress progress();
}
