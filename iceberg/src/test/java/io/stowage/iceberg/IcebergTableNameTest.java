package io.stowage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.external.Location;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IcebergTableNameTest {
  @Test
  void aFailedLoginDoesNotNameTheCatalogsUser() {
    var location =
        new Location(
            "lake",
            "file:///lake",
            Map.of(
                Location.CATALOG,
                "jdbc",
                Location.CATALOG_USER,
                "keeper",
                Location.CATALOG_PASSWORD,
                ""));
    var failure = new IllegalStateException("password authentication failed for user \"keeper\"");
    assertThat(new IcebergTableName(location, "db.t").translate(failure))
        .hasMessageEndingWith("password authentication failed for user \"<catalog_user>\"");
  }
}
