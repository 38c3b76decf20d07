package io.stowage.storage.objectstore;

import io.stowage.model.error.StowageException;

/** The store has refused the one request that was sent, so that cannot make the file appear. */
public final class PublishingRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final StowageException reason;

  public PublishingRefusedException(StowageException reason) {
    super(reason);
    this.reason = reason;
  }

  public StowageException reason() {
    return reason;
  }
}
