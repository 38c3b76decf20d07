package io.stowage.bench.faults.client;

import java.io.IOException;

/** What one client does, over and over. */
interface Routine {
  void step(Analyst analyst) throws IOException, InterruptedException;
}
