package io.stowage.worker.thread;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Linux's niceness, which belongs to each thread. Java's own priorities do nothing there, unless
 * the JVM runs as root or prints a warning.
 */
final class Niceness {
  static final int THIS_THREAD = 0;

  private static final int PRIO_PROCESS = 0;
  private static final MethodHandle GET =
      function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle SET =
      function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private Niceness() {}

  static int ofThisThread() {
    try {
      return (int) GET.invokeExact(PRIO_PROCESS, THIS_THREAD);
    } catch (Throwable e) {
      throw new IllegalStateException("could not call getpriority", e);
    }
  }

  /** A refusal is ignored, since the thread then merely runs as it did. */
  static void set(int kernelThread, int niceness) {
    try {
      int _ = (int) SET.invokeExact(PRIO_PROCESS, kernelThread, niceness);
    } catch (Throwable e) {
      throw new IllegalStateException("could not call setpriority", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
