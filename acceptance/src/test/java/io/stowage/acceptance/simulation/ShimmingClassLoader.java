package io.stowage.acceptance.simulation;

import io.stowage.acceptance.simulation.shim.ClockShims;
import io.stowage.acceptance.simulation.shim.CollectionShims;
import io.stowage.acceptance.simulation.shim.SystemCallShims;
import io.stowage.acceptance.simulation.shim.ThreadPoolShim;
import io.stowage.acceptance.simulation.shim.TransportShims;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Loads a second copy of Stowage's classes, and rewrites each call that has a shim to call the
 * shim. A shim is a public static method with the same name and type as the real one, with the
 * receiver, if any, as its first parameter.
 *
 * <p>For example, {@code queue.poll(1, SECONDS)} becomes a call of {@code poll(queue, 1, SECONDS)}
 * in {@link ClockShims}, which waits in simulated time.
 */
final class ShimmingClassLoader extends ClassLoader {
  private static final String OWN = ShimmingClassLoader.class.getPackageName();
  private static final ClassDesc SYSTEM_SHIMS = describe(SystemCallShims.class);

  /**
   * The subclasses that are instantiated in place of these classes. Hash maps and sets are replaced
   * because their order would differ between runs, as an enum's hash code does.
   */
  private static final Map<String, ClassDesc> SUBCLASSES =
      Map.of(
          "java/util/concurrent/ThreadPoolExecutor", describe(ThreadPoolShim.class),
          "java/util/HashMap", ClassDesc.of("java.util.LinkedHashMap"),
          "java/util/HashSet", ClassDesc.of("java.util.LinkedHashSet"));

  /**
   * Classes whose void methods do nothing in the simulation: one opens sockets, and the other only
   * warms up the JVM.
   */
  private static final Set<String> DISABLED_CLASSES =
      Set.of(RpcTransport.class.getName(), "io.stowage.coordinator.node.PlannerWarmUp");

  private record MethodSignature(String name, MethodTypeDesc type) {}

  private final Map<MethodSignature, ClassDesc> shims = new HashMap<>();

  ShimmingClassLoader() {
    super(ShimmingClassLoader.class.getClassLoader());
    for (ClassDesc owner :
        List.of(
            describe(ClockShims.class),
            describe(CollectionShims.class),
            describe(TransportShims.class),
            SYSTEM_SHIMS)) {
      for (MethodModel method :
          ClassFile.of().parse(read(owner.packageName() + "." + owner.displayName())).methods()) {
        if (method.flags().has(AccessFlag.PUBLIC)) {
          shims.put(
              new MethodSignature(method.methodName().stringValue(), method.methodTypeSymbol()),
              owner);
        }
      }
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    boolean afresh = name.startsWith("io.stowage.");
    if (!afresh || name.equals(SimulationResult.class.getName())) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    if (getResource(fileOf(name)) == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] bytes = name.startsWith(OWN) ? read(name) : rewrite(name);
    return defineClass(name, bytes, 0, bytes.length);
  }

  private byte[] rewrite(String name) {
    ClassFile files =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(getParent())));
    return files.transformClass(
        files.parse(read(name)),
        DISABLED_CLASSES.contains(name)
            ? ShimmingClassLoader::emptyVoidMethods
            : ClassTransform.transformingMethodBodies(this::redirect));
  }

  private static void emptyVoidMethods(ClassBuilder type, ClassElement element) {
    if (element instanceof MethodModel method
        && method.methodTypeSymbol().returnType().equals(ConstantDescs.CD_void)) {
      type.withMethodBody(
          method.methodName(),
          method.methodType(),
          method.flags().flagsMask(),
          code -> {
            if (method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
              code.aload(0)
                  .invokespecial(
                      ConstantDescs.CD_Object, ConstantDescs.INIT_NAME, ConstantDescs.MTD_void);
            }
            code.return_();
          });
    } else {
      type.with(element);
    }
  }

  private void redirect(CodeBuilder code, CodeElement element) {
    switch (element) {
      case NewObjectInstruction creation -> code.new_(subclassFor(creation.className()));
      case InvokeInstruction call when call.name().equalsString(ConstantDescs.INIT_NAME) ->
          code.invokespecial(subclassFor(call.owner()), ConstantDescs.INIT_NAME, call.typeSymbol());
      case InvokeInstruction call -> redirect(code, call);
      case InvokeDynamicInstruction lambda
          when !lambda.bootstrapArgs().stream()
              .map(this::redirect)
              .toList()
              .equals(lambda.bootstrapArgs()) ->
          code.invokedynamic(
              lambda
                  .invokedynamic()
                  .asSymbol()
                  .withArgs(
                      lambda.bootstrapArgs().stream()
                          .map(this::redirect)
                          .toArray(ConstantDesc[]::new)));
      default -> code.with(element);
    }
  }

  private static ClassDesc subclassFor(ClassEntry type) {
    return SUBCLASSES.getOrDefault(type.asInternalName(), type.asSymbol());
  }

  private void redirect(CodeBuilder code, InvokeInstruction call) {
    String name = call.name().stringValue();
    String owner = call.owner().asInternalName();
    boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
    MethodTypeDesc type =
        isStatic
            ? call.typeSymbol()
            : call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol());
    ClassDesc shim = shims.get(new MethodSignature(name, type));
    if (shim != null && (!isStatic || owner.startsWith("java/"))) {
      code.invokestatic(shim, name, type);
      return;
    }
    if (owner.startsWith("java/util/concurrent/")
        && needsShim(owner, name, call.type().stringValue())) {
      code.ldc(owner + "." + name + type.displayDescriptor())
          .invokestatic(
              SYSTEM_SHIMS,
              "missing",
              MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String));
    }
    code.with(call);
  }

  /** For method references, such as {@code System::nanoTime}. */
  private ConstantDesc redirect(ConstantDesc argument) {
    if (argument instanceof DirectMethodHandleDesc target
        && (target.owner().packageName().startsWith("java.")
            || target.owner().equals(describe(RpcTransport.class)))) {
      ClassDesc shim = shims.get(new MethodSignature(target.methodName(), target.invocationType()));
      if (shim != null) {
        return MethodHandleDesc.ofMethod(
            DirectMethodHandleDesc.Kind.STATIC, shim, target.methodName(), target.invocationType());
      }
    }
    return argument;
  }

  /** Whether a call waits in real time, draws a real random number or runs on a real thread. */
  private static boolean needsShim(String owner, String name, String type) {
    return (type.contains("JLjava/util/concurrent/TimeUnit;") && !owner.endsWith("/TimeUnit"))
        || (owner.endsWith("/ThreadLocalRandom") && name.startsWith("next"))
        || (name.endsWith("Async") && !type.contains("Executor;"));
  }

  private byte[] read(String name) {
    try (InputStream bytes = Objects.requireNonNull(getResourceAsStream(fileOf(name)))) {
      return bytes.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String fileOf(String name) {
    return name.replace('.', '/') + ".class";
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.of(type.getName());
  }
}
