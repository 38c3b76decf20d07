package io.stowage.catalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.JobRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Members stop, lose or damage their disks and start again, while clients write. */
@Execution(ExecutionMode.CONCURRENT)
class CatalogMemberChurnTest {
  private enum Fault {
    RESTART_ALL,
    EMPTY,
    OLD,
    FLIPPED_BYTE
  }

  @Test
  void everyAcknowledgedJobIsThereExactlyOnce(@TempDir Path root) throws Exception {
    AtomicBoolean done = new AtomicBoolean();
    Set<Long> acknowledged = ConcurrentHashMap.newKeySet();
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found();
        ExecutorService threads = Executors.newFixedThreadPool(3)) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 0);
      Runnable client =
          () -> {
            while (!done.get()) {
              assertThat(acknowledged.add(s.start("t").job())).as("a job's id is new").isTrue();
            }
          };
      List<Future<?>> clients =
          List.of(threads.submit(client), threads.submit(client), threads.submit(client));
      try {
        for (Fault fault : Fault.values()) {
          int before = acknowledged.size();
          InProcessCatalogGroup.await(() -> acknowledged.size() > before + 50);
          inflict(fault, group);
          group.awaitUp();
        }
      } finally {
        done.set(true);
      }
      for (Future<?> each : clients) {
        each.get();
      }

      assertThat(group.catalog.allJobs().map(JobRecord::id).toList())
          .isEqualTo(acknowledged.stream().sorted().toList());
    }
  }

  private static void inflict(Fault fault, InProcessCatalogGroup group) throws IOException {
    int leader = group.leader();
    group.stop(0, 1, 2);
    switch (fault) {
      case RESTART_ALL -> {
        for (int member = 0; member < 3; member++) {
          group.keepDisk(member);
        }
      }
      case EMPTY -> group.wipe(leader);
      case OLD -> group.rollBack(leader);
      case FLIPPED_BYTE ->
          InProcessCatalogGroup.flipMiddleByte(
              Collections.max(
                  group.files(leader, "log_"),
                  Comparator.comparingLong(file -> file.toFile().length())));
    }
    group.start(0, 1, 2);
  }
}
