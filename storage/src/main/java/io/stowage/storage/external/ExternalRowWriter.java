package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.WrittenObject;
import java.util.List;

/** Writes one task's rows as external files, which stay invisible until they are published. */
public interface ExternalRowWriter extends AutoCloseable {
  void write(Batch batch);

  List<WrittenObject> finish();

  /** An estimate of the most memory that it takes. */
  long retainedBytes();

  @Override
  void close();
}
