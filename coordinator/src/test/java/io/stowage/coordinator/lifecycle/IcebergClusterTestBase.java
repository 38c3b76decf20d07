package io.stowage.coordinator.lifecycle;

import io.stowage.iceberg.IcebergTestCatalog;
import io.stowage.model.external.Location;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A fresh cluster in which ann may read and write the REST catalog {@code lake}. */
abstract class IcebergClusterTestBase extends InMemoryClusterTestBase {
  IcebergTestCatalog lake;
  SessionTestClient admin;
  Path warehouse;

  @BeforeEach
  void createLake(@TempDir Path folder) throws Exception {
    warehouse = folder.resolve("lake");
    lake = new IcebergTestCatalog(folder, new Location("lake", "file://" + warehouse, Map.of()));
    admin = cluster.first().connect("bob");
    admin.run(
        """
        CREATE LOCATION lake '%s' WITH (catalog 'rest', catalog_uri '%s', catalog_token '%s');
        GRANT SELECT, INSERT ON LOCATION lake TO ann"""
            .formatted(warehouse, lake.restUri(), IcebergTestCatalog.TOKEN));
    client.run("SET broadcast = off");
  }

  @AfterEach
  void closeLake() {
    lake.close();
  }
}
