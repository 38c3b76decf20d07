package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.codec.SampleRecordGenerator;
import java.io.ByteArrayInputStream;
import org.junit.jupiter.api.Test;

class CatalogImageFormatTest {
  @Test
  void everyPartSurvivesEncoding() {
    SampleRecordGenerator.assertRoundTrips(CatalogImageFormat.HEAD);
    SampleRecordGenerator.assertRoundTrips(CatalogImageFormat.JOB);
  }

  @Test
  void anImageFromBeforeTheSchemasIsRefused() {
    byte[] start = {2, 100, ':', ')', '\n', 1, 0, 0, 0, 0};
    assertThatThrownBy(() -> CatalogImage.readFrom(new ByteArrayInputStream(start)))
        .hasMessageContaining("from before the catalog's formats had versions");
  }
}
