package io.stowage.coordinator.statement;

import com.google.common.collect.Lists;
import io.stowage.coordinator.dispatch.AttemptDataTracker.FileReplica;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Has one copy of each file read, since a patch must not keep what a full run would have mended.
 */
final class KeptFilesCheck {
  private static final int FILES_PER_WORKER = 4;
  private static final Duration PATIENCE = Duration.ofSeconds(6);
  private static final long LEAST_BYTES_PER_SECOND = 10 << 20;

  private final AttemptContext context;
  private final Set<WorkerId> silent;
  private final Set<FileReplica> asked = new HashSet<>();

  KeptFilesCheck(AttemptContext context) {
    this.context = context;
    this.silent = new HashSet<>(context.recentlyUnreachable());
  }

  boolean canAllBeRead(List<DataFile> files) throws InterruptedException {
    int atOnce = FILES_PER_WORKER * Math.max(1, context.topologyAtStart().up().size());
    for (List<DataFile> some :
        Lists.partition(files.stream().flatMap(DataFile::storedFiles).toList(), atOnce)) {
      for (List<DataFile> unread = some; !unread.isEmpty(); unread = askNextHolders(unread)) {
        if (unread.stream().anyMatch(file -> nextHolder(file).isEmpty())) {
          return false;
        }
      }
    }
    return true;
  }

  private Optional<WorkerId> nextHolder(DataFile file) {
    return file.holders().stream()
        .filter(context.topologyAtStart()::serves)
        .filter(holder -> !asked.contains(new FileReplica(file.id(), holder)))
        .min(Comparator.comparing(silent::contains));
  }

  /** Returns the files that are still unread. */
  private List<DataFile> askNextHolders(List<DataFile> files) throws InterruptedException {
    record Read(DataFile file, WorkerId holder, CompletableFuture<Boolean> isIntact) {}
    List<Read> reads = new ArrayList<>();
    long bytes = files.stream().mapToLong(DataFile::size).sum();
    long deadline =
        System.nanoTime() + PATIENCE.plusSeconds(bytes / LEAST_BYTES_PER_SECOND).toNanos();
    for (DataFile file : files) {
      WorkerId holder = nextHolder(file).orElseThrow();
      asked.add(new FileReplica(file.id(), holder));
      reads.add(new Read(file, holder, context.execution().verify(file, holder)));
    }
    List<DataFile> unread = new ArrayList<>();
    for (Read read : reads) {
      try {
        if (!read.isIntact().get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          unread.add(read.file());
        }
      } catch (ExecutionException | TimeoutException _) {
        silent.add(read.holder());
        unread.add(read.file());
      }
    }
    return unread;
  }
}
