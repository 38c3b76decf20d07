package io.stowage.execution.operator;

/** Something that must be released. Closing it throws no checked exception, and may be repeated. */
public interface CloseableResource extends AutoCloseable {
  @Override
  void close();

  /** Closes every one, even if some fail, and then throws the first failure. */
  static void closeAll(Iterable<? extends CloseableResource> resources) {
    RuntimeException first = null;
    for (CloseableResource resource : resources) {
      try {
        resource.close();
      } catch (RuntimeException failure) {
        if (first == null) {
          first = failure;
        } else {
          first.addSuppressed(failure);
        }
      }
    }
    if (first != null) {
      throw first;
    }
  }
}
