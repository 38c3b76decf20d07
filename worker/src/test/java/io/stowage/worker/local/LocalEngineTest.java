package io.stowage.worker.local;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Engine;
import io.stowage.worker.core.EngineContract;
import io.stowage.worker.core.Worker;

class LocalEngineTest extends EngineContract {
  @SuppressWarnings("NullAway.Init")
  private LocalEngine engine;

  @Override
  protected Engine start() {
    engine = new LocalEngine(folder, WORKERS.size(), 2, MEMORY);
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
