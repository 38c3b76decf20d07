package io.stowage.execution.sample;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.TaskContext;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** A task's context with a pool and a folder of its own, which must be empty when it is closed. */
public final class TestTaskContext implements AutoCloseable {
  private final MemoryPool pool;
  private final Path folder;
  private final TaskContext context;

  public TestTaskContext(long memory) {
    try {
      this.folder = Files.createTempDirectory("spill");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    this.pool = new MemoryPool(memory);
    this.context = new TaskContext(pool, folder);
  }

  /** With so little memory that everything spills, or some things, or nothing. */
  public static TestTaskContext any(Random random) {
    return new TestTaskContext(TestRowSet.pick(random, List.of(1L << 10, 1L << 17, 1L << 28)));
  }

  /**
   * How many files in a folder this process has open, deleted ones too; zero where it cannot tell.
   */
  public static long openFiles(Path folder) {
    File[] descriptors = new File("/proc/self/fd").listFiles();
    return descriptors == null
        ? 0
        : Arrays.stream(descriptors).filter(link -> leadsInto(link.toPath(), folder)).count();
  }

  public TaskContext context() {
    return context;
  }

  public MemoryPool pool() {
    return pool;
  }

  /** Checks that the operators cleaned up by themselves, before the context does it for them. */
  @Override
  public void close() {
    assertThat(pool.used()).as("memory still reserved").isZero();
    assertThat(openFiles(folder)).as("spill files still open").isZero();
    context.close();
    assertThat(folder.toFile().delete()).as("no spill file is left").isTrue();
  }

  private static boolean leadsInto(Path link, Path folder) {
    try {
      return Files.readSymbolicLink(link).startsWith(folder);
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }
}
