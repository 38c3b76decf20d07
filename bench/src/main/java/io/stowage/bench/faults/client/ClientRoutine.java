package io.stowage.bench.faults.client;

import java.io.IOException;

/** The step that one client repeats until the test ends. */
interface ClientRoutine {
  void step(ReadBackClient analyst) throws IOException, InterruptedException;
}
