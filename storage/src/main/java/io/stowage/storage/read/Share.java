package io.stowage.storage.read;

import java.util.List;
import java.util.Objects;

/** The {@code index}-th of {@code count} stretches of a file's row groups. It may be empty. */
public record Share(int index, int count) {
  public static final Share WHOLE = new Share(0, 1);

  public Share {
    Objects.checkIndex(index, count);
  }

  <T> List<T> of(List<T> all) {
    long size = all.size();
    return all.subList((int) (size * index / count), (int) (size * (index + 1) / count));
  }
}
