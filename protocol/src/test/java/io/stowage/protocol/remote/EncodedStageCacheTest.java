package io.stowage.protocol.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.type.DataSize;
import io.stowage.protocol.link.WorkerDirectory;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class EncodedStageCacheTest {
  private final EncodedStageCache cache = new EncodedStageCache(WorkerDirectory.EMPTY);

  @Test
  void itDoesNotKeepTheStageOfAJobThatHasEnded() {
    WeakReference<Stage> stage = encodeAStage();
    for (int i = 0; i < 20 && !stage.refersTo(null); i++) {
      System.gc();
    }
    assertThat(stage.get()).isNull();
  }

  private WeakReference<Stage> encodeAStage() {
    var plan =
        new PhysicalPlan(
            MaterializedScan.whole(0, List.of()),
            List.of(),
            DeliveredProperties.unordered(new Distribution.Single()),
            DataSize.ZERO);
    var stage = new Stage(1, 1, plan, Optional.empty(), Map.of(), Map.of(), Optional.empty());
    assertThat(cache.of(stage).isEmpty()).isFalse();
    return new WeakReference<>(stage);
  }
}
