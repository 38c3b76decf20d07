package io.stowage.iceberg;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.ErrorHandler;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.jspecify.annotations.Nullable;

/**
 * Tells the HTTP status of each error of a REST catalog. The library throws the same exception for
 * a refusal such as 405 as for a gateway's 504, after which the request may still take effect. It
 * would also take a gateway's 404 for a missing table.
 */
record StatusRecordingClient(RESTClient client, IntConsumer statuses) implements InvocationHandler {
  static RESTClient around(RESTClient client, IntConsumer statuses) {
    return (RESTClient)
        Proxy.newProxyInstance(
            RESTClient.class.getClassLoader(),
            new Class<?>[] {RESTClient.class},
            new StatusRecordingClient(client, statuses));
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    for (int i = 0; arguments != null && i < arguments.length; i++) {
      if (arguments[i] instanceof ErrorHandler handler) {
        arguments[i] = recording(handler, method.getName().equals("get"));
      }
    }
    try {
      Object result = method.invoke(client, arguments);
      return result instanceof RESTClient child ? around(child, statuses) : result;
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private Consumer<ErrorResponse> recording(ErrorHandler handler, boolean isLookup) {
    return new ErrorHandler() {
      @Override
      public ErrorResponse parseResponse(int code, String json) {
        return handler.parseResponse(code, json);
      }

      @Override
      public void accept(ErrorResponse error) {
        statuses.accept(error.code());
        if (isLookup && error.code() == HttpStatus.SC_NOT_FOUND && !isFromCatalog(error)) {
          throw new RESTException(
              "the answer 404 is not an Iceberg catalog's; check catalog_uri and any gateway");
        }
        handler.accept(error);
      }
    };
  }

  /** The library gives no type, or its most general one, to an answer that it could not parse. */
  private static boolean isFromCatalog(ErrorResponse error) {
    return error.type() != null && !error.type().equals(RESTException.class.getSimpleName());
  }
}
