package io.stowage.optimizer;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.function.IntConsumer;

/** Measures work without a clock, on a copy of the optimizer whose methods count their calls. */
public final class OptimizerCallCounter extends ClassLoader {
  private static final String OWN_NAME = OptimizerCallCounter.class.getName();
  private static final ClassTransform COUNTING =
      ClassTransform.transformingMethodBodies(
          new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
              code.invokestatic(ClassDesc.of(OWN_NAME), "count", ConstantDescs.MTD_void);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
              code.with(element);
            }
          });

  private static long calls;

  private OptimizerCallCounter() {
    super(OptimizerCallCounter.class.getClassLoader());
  }

  static long callsOf(Class<? extends IntConsumer> work, int size)
      throws ReflectiveOperationException {
    var copy =
        (IntConsumer)
            new OptimizerCallCounter().loadClass(work.getName()).getConstructor().newInstance();
    calls = 0;
    copy.accept(size);
    return calls;
  }

  public static void count() {
    calls++;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith(getClass().getPackageName()) || name.equals(OWN_NAME)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded == null ? findClass(name) : loaded;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try {
      byte[] plain =
          Resources.toByteArray(Resources.getResource(name.replace('.', '/') + ".class"));
      byte[] counting = ClassFile.of().transformClass(ClassFile.of().parse(plain), COUNTING);
      return defineClass(name, counting, 0, counting.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
