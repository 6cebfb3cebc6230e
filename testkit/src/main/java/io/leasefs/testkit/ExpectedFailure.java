package io.leasefs.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a {@code @Test} that shows a known issue of README.md. The test runs, and passes only if one of its assertions
 * fails. Any other exception fails it, and so does a fix of the issue.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
    /** Describes the issue. */
    String value();

    final class Interceptor implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            try {
                invocation.proceed();
            } catch (AssertionError expected) {
                return;
            }
            throw new AssertionError("the test passed, so remove @ExpectedFailure and the known issue: "
                    + method.getExecutable()
                            .getAnnotation(ExpectedFailure.class)
                            .value());
        }
    }
}
