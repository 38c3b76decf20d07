package io.stowage.catalog.codec;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import io.stowage.catalog.request.Request;
import io.stowage.model.access.Decree;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes records, and choices among them, as Smile. The model's values inside them are protobuf, as
 * everywhere else.
 *
 * <p>The log and snapshots hold these bytes, so the names of commands and of their components are
 * part of the format. A list may be added: where it is missing, it reads as empty.
 */
public final class Codec {
  private static final ObjectMapper MAPPER =
      SmileMapper.builder()
          .annotationIntrospector(new SealedChoices())
          .addModules(new Jdk8Module(), new ModelAsProtobuf())
          .visibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .withConfigOverride(
              List.class,
              lists -> lists.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
          .build();

  private static final ClassValue<JavaType> REPLY_TYPES =
      new ClassValue<>() {
        @Override
        protected JavaType computeValue(Class<?> request) {
          return MAPPER.constructType(request).findTypeParameters(Request.class)[0];
        }
      };

  private Codec() {}

  public static byte[] encode(Object value) {
    return encode(value, MAPPER.constructType(value.getClass()));
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(bytes, MAPPER.constructType(type));
  }

  public static <R> byte[] encodeReply(Request<R> request, R reply) {
    return encode(reply, REPLY_TYPES.get(request.getClass()));
  }

  @SuppressWarnings("unchecked") // The type is the request's own R.
  public static <R> R decodeReply(Request<R> request, byte[] bytes) {
    return (R) Codec.<Object>decode(bytes, REPLY_TYPES.get(request.getClass()));
  }

  private static byte[] encode(Object value, JavaType type) {
    try {
      return MAPPER.writerFor(type).writeValueAsBytes(value);
    } catch (IOException e) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "cannot encode a %s: %s".formatted(type.getRawClass().getSimpleName(), e.getMessage()),
          e);
    }
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // As Jackson's own readValue.
  private static <T> T decode(byte[] bytes, JavaType type) {
    try {
      return MAPPER.readValue(bytes, type);
    } catch (IOException e) {
      throw new StowageException(
          SqlState.PROTOCOL_VIOLATION,
          "cannot decode a %s; check that all nodes run the same version: %s"
              .formatted(type.getRawClass().getSimpleName(), e.getMessage()),
          e);
    }
  }

  /**
   * Tags each case of a sealed interface with its simple name. Only permitted cases can be decoded.
   */
  private static final class SealedChoices extends JacksonAnnotationIntrospector {
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
    private interface Tagged {}

    private static final JsonTypeInfo.Value BY_NAME =
        JsonTypeInfo.Value.from(Tagged.class.getAnnotation(JsonTypeInfo.class));

    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated annotated) {
      Class<?> type = annotated.getRawType();
      return annotated instanceof AnnotatedClass
              && (isChoice(type)
                  || Arrays.stream(type.getInterfaces()).anyMatch(SealedChoices::isChoice))
          ? BY_NAME
          : null;
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
      Class<?> type = annotated.getRawType();
      return isChoice(type)
          ? Arrays.stream(type.getPermittedSubclasses())
              .map(choice -> new NamedType(choice, choice.getSimpleName()))
              .toList()
          : null;
    }

    private static boolean isChoice(Class<?> type) {
      return type == Decree.class
          || (type.isSealed() && type.getPackageName().startsWith("io.stowage.catalog"));
    }
  }
}
