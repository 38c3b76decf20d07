package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.codec.Samples;
import java.io.ByteArrayInputStream;
import org.junit.jupiter.api.Test;

class ImageFormatTest {
  @Test
  void everyPartSurvivesEncoding() {
    Samples.assertRoundTrips(ImageFormat.HEAD);
    Samples.assertRoundTrips(ImageFormat.JOB);
  }

  @Test
  void anImageFromBeforeTheSchemasIsRefused() {
    byte[] start = {2, 100, ':', ')', '\n', 1, 0, 0, 0, 0};
    assertThatThrownBy(() -> CatalogImage.readFrom(new ByteArrayInputStream(start)))
        .hasMessageContaining("from before the catalog's formats had versions");
  }
}
