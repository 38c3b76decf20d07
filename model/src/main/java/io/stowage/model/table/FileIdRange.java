package io.stowage.model.table;

import java.util.Optional;

/** The ids from one up to, but without, another. An end that is missing is open. */
public record FileIdRange(Optional<FileId> from, Optional<FileId> before) {
  public static final FileIdRange ALL = new FileIdRange(Optional.empty(), Optional.empty());

  public boolean contains(FileId id) {
    return (from.isEmpty() || from.get().compareTo(id) <= 0)
        && (before.isEmpty() || id.compareTo(before.get()) < 0);
  }
}
