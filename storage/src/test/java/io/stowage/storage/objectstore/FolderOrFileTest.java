package io.stowage.storage.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.external.StoredObject;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FolderOrFileTest {
  /** As SeaweedFS does in a versioned bucket, it answers for a folder as for an empty file. */
  private final ObjectStore store =
      (ObjectStore)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {ObjectStore.class},
              (proxy, method, arguments) ->
                  switch (method.getName()) {
                    case "find" -> Optional.of(new StoredObject((String) arguments[0], 0, "v"));
                    case "isFolder" -> arguments[0].equals("s3://b/in");
                    default -> InvocationHandler.invokeDefault(proxy, method, arguments);
                  });

  @Test
  void aFolderIsNotTakenForAnEmptyFile() {
    assertThat(store.findFile("s3://b/in")).isEmpty();
    assertThat(store.findFile("s3://b/empty.csv")).isPresent();
    assertThat(store.find("s3://b/out").filter(store::occupiesName)).isEmpty();
  }
}
