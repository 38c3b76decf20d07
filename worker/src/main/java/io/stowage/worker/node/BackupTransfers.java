package io.stowage.worker.node;

import io.stowage.model.error.SqlState;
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
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Copies a worker's files to a backup and back, on the caller's thread. */
record BackupTransfers(LocalDataFileStore store) implements BackupTransferApi {
  private static final int CHUNK_BYTES = 4 << 20;

  @Override
  public int upload(Location backup, List<BackupFile> files) {
    ObjectStore objects = ObjectStore.of(backup);
    int sent = 0;
    for (BackupFile copy : files) {
      if (!isIntact(objects, copy)) {
        upload(objects, copy.url(), copy.file());
        verify(objects, copy);
        sent++;
      }
    }
    return sent;
  }

  private void upload(ObjectStore objects, String url, DataFile file) {
    try (ReplicaFileReader source = store.send(file);
        PendingObject target = objects.create(url)) {
      while (source.hasNext()) {
        target.write(source.next(CHUNK_BYTES));
      }
      objects.publishUnderOwnName(url, target.finish());
      objects.sync(url);
    }
  }

  private static boolean isIntact(ObjectStore objects, BackupFile copy) {
    try {
      verify(objects, copy);
      return true;
    } catch (StowageException _) {
      return false;
    }
  }

  private static void verify(ObjectStore objects, BackupFile copy) {
    StoredObject object =
        objects
            .find(copy.url())
            .filter(found -> found.size() == copy.file().size())
            .orElseThrow(() -> notWhole(copy));
    CRC32C checksum = new CRC32C();
    read(objects, object, checksum::update);
    if ((int) checksum.getValue() != copy.file().checksum()) {
      throw notWhole(copy);
    }
  }

  private static StowageException notWhole(BackupFile copy) {
    return new StowageException(
        SqlState.DATA_CORRUPTED,
        "%s does not read back as it was written; check that store".formatted(copy.url()));
  }

  private static void read(ObjectStore objects, StoredObject object, Consumer<ByteBuffer> chunks) {
    try (ObjectReader source = objects.open(object)) {
      for (long offset = 0; offset < object.size(); offset += CHUNK_BYTES) {
        chunks.accept(
            ByteBuffer.wrap(
                source.read(offset, (int) Math.min(CHUNK_BYTES, object.size() - offset))));
      }
    }
  }

  @Override
  public void download(Location backup, List<BackupFile> files) {
    ObjectStore objects = ObjectStore.of(backup);
    for (BackupFile copy : files) {
      if (!isIntact(copy.file())) {
        store.delete(copy.file().id());
        download(objects, copy.url(), copy.file());
      }
    }
    store.sync(files.stream().map(copy -> copy.file().id()).toList());
  }

  private void download(ObjectStore objects, String url, DataFile file) {
    try (ReplicaFileWriter target = store.receive(file.id())) {
      read(objects, new StoredObject(url, file.size(), ""), target::write);
      target.complete(file.size(), file.checksum());
    } catch (StowageException e) {
      throw e.state() == SqlState.DATA_CORRUPTED
          ? new StowageException(
              e.state(),
              "the backup's file %s is damaged; replace it with a good copy, or restore another backup"
                  .formatted(url),
              e)
          : e;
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
