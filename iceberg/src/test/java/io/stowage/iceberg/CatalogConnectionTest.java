package io.stowage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.external.Location;
import java.lang.reflect.Proxy;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class CatalogConnectionTest {
  @Test
  void aDatabasesDriverIsToldToGiveUpOnSilence() throws SQLException {
    Properties told = new Properties();
    Driver driver =
        (Driver)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Driver.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("connect")) {
                    told.putAll((Properties) arguments[1]);
                  }
                  return null;
                });
    Location location =
        new Location(
            "lake",
            "file:///lake",
            Map.of(Location.CATALOG, "jdbc", Location.CATALOG_URI, "jdbc:recorded:lake"));
    DriverManager.registerDriver(driver);
    try {
      assertThatThrownBy(() -> CatalogConnection.open(location).close())
          .hasRootCauseInstanceOf(SQLException.class);
    } finally {
      DriverManager.deregisterDriver(driver);
    }
    assertThat(told).containsEntry("socketTimeout", "60");
  }
}
