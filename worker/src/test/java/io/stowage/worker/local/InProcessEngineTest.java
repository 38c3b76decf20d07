package io.stowage.worker.local;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.worker.core.EngineContractSuite;
import io.stowage.worker.core.Worker;

class InProcessEngineTest extends EngineContractSuite {
  @SuppressWarnings("NullAway.Init")
  private InProcessEngine engine;

  @Override
  protected ExecutionEngine start() {
    engine = new InProcessEngine(folder, WORKERS.size(), 2, MEMORY);
    return engine;
  }

  @Override
  protected Worker worker(WorkerId id) {
    return engine.link(id);
  }

  @Override
  protected void kill(WorkerId id) {
    engine.kill(id);
  }

  @Override
  protected void restart(WorkerId id) {
    engine.restart(id);
  }

  @Override
  protected void stop() {
    engine.close();
  }
}
