package io.stowage.worker.node;

import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.table.DataFile;
import io.stowage.protocol.link.BackupTransferApi;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import io.stowage.storage.objectstore.PendingObject;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.ReplicaFileReader;
import io.stowage.storage.store.ReplicaFileWriter;
import java.nio.ByteBuffer;
import java.util.List;

/** Copies a worker's files to a backup and back, on the caller's thread. */
record BackupTransfers(LocalDataFileStore store) implements BackupTransferApi {
  private static final int CHUNK_BYTES = 4 << 20;

  @Override
  public void upload(Location backup, List<DataFile> files) {
    ObjectStore objects = ObjectStore.of(backup);
    for (DataFile file : files) {
      String url = BackupTransferApi.urlOf(backup, file);
      try (ReplicaFileReader source = store.send(file);
          PendingObject target = objects.create(url)) {
        while (source.hasNext()) {
          target.write(source.next(CHUNK_BYTES));
        }
        objects.publishUnderOwnName(url, target.finish());
        objects.sync(url);
      }
    }
  }

  @Override
  public void download(Location backup, List<DataFile> files) {
    ObjectStore objects = ObjectStore.of(backup);
    for (DataFile file : files) {
      if (!isIntact(file)) {
        store.delete(file.id());
        download(objects, BackupTransferApi.urlOf(backup, file), file);
      }
    }
    store.sync(files.stream().map(DataFile::id).toList());
  }

  private void download(ObjectStore objects, String url, DataFile file) {
    try (ObjectReader source = objects.open(new StoredObject(url, file.size(), ""));
        ReplicaFileWriter target = store.receive(file.id())) {
      for (long offset = 0; offset < file.size(); offset += CHUNK_BYTES) {
        target.write(
            ByteBuffer.wrap(
                source.read(offset, (int) Math.min(CHUNK_BYTES, file.size() - offset))));
      }
      target.complete(file.size(), file.checksum());
    }
  }

  private boolean isIntact(DataFile file) {
    try {
      if (store.hasSynced(file.id())) {
        store.verify(file);
        return true;
      }
      return false;
    } catch (StowageException _) {
      return false;
    }
  }
}
