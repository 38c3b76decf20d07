package io.stowage.worker.node;

import io.stowage.model.error.StowageException;
import io.stowage.protocol.disk.FolderLock;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Those of a worker's folders that can be used, locked for this process. */
record WorkerDataFolders(List<Path> paths, JoinedCatalogIdentityFile joined, List<FolderLock> locks)
    implements AutoCloseable {

  /**
   * Leaves out a folder whose disk fails, unless it is the last. One that belongs to another worker
   * or cluster is an operator's mistake, and is refused.
   */
  static WorkerDataFolders lock(List<Path> folders, UUID cluster) {
    List<Path> usable = new ArrayList<>(folders);
    List<JoinedCatalogIdentityFile> identities = new ArrayList<>();
    List<FolderLock> locks = new ArrayList<>();
    try {
      for (Path folder : folders) {
        try {
          // Two workers on one folder would count one file as two replicas, and delete it as
          // surplus.
          locks.add(FolderLock.take(folder, "worker"));
          identities.add(JoinedCatalogIdentityFile.in(folder, cluster));
        } catch (StowageException e) {
          usable.remove(folder);
          if (usable.isEmpty() || !(e.getCause() instanceof IOException)) {
            throw e;
          }
          System.getLogger(WorkerDataFolders.class.getName())
              .log(System.Logger.Level.WARNING, "a disk is left out: " + e.getMessage());
        }
      }
      return new WorkerDataFolders(usable, JoinedCatalogIdentityFile.mirrored(identities), locks);
    } catch (RuntimeException e) {
      locks.forEach(FolderLock::close);
      throw e;
    }
  }

  @Override
  public void close() {
    locks.forEach(FolderLock::close);
  }
}
