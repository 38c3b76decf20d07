package io.stowage.execution.operator;

/**
 * Lends a worker's idle cores to its running tasks. A task that has far more rows than the others,
 * such as the one with a hot key's window partition, then does not finish on one core while the
 * rest of the worker waits. A busy worker has no idle cores, and its tasks do all their work
 * themselves.
 */
public interface IdleCoreLender {
  /** For tasks that must run on their own thread alone. */
  IdleCoreLender NONE =
      new IdleCoreLender() {
        @Override
        public int count() {
          return 0;
        }

        @Override
        public void offer(Runnable work) {}
      };

  /** How many cores are idle now. Another task may take them at any moment. */
  int count();

  /** Offers work to an idle core. It may start late or never, so see {@link IdleCoreSubtask}. */
  void offer(Runnable work);
}
