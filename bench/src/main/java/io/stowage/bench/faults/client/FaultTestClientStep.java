package io.stowage.bench.faults.client;

import java.io.IOException;

/** The step that one client repeats until the test ends. */
interface FaultTestClientStep {
  void step(ReadBackClient analyst) throws IOException, InterruptedException;
}
