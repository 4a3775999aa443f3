package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Holds the list to the JDK that runs the tests, since a typing mistake in it would silently allow or refuse. */
class AllowListTest {
    @Test
    void everyClassExistsAndEveryRuleMatchesSomething() {
        Set<AllowList.Rule> unused = new HashSet<>();
        AllowList.RULES.sections().values().forEach(unused::addAll);
        unused.removeIf(rule ->
                rule.pattern().equals(AllowList.EXTEND) || rule.pattern().equals("*"));
        AllowList.RULES.sections().forEach((name, rules) -> {
            if (!name.endsWith("*")) {
                assertThat(Classes.outside(name)).as(name).isNotNull();
                for (MethodInsnNode member : members(name)) {
                    rules.stream()
                            .filter(rule -> rule.matches(member.name, member.desc))
                            .forEach(unused::remove);
                }
            }
        });
        assertThat(unused).isEmpty();
    }

    @Test
    void everyOverloadThatIsReplacedHasAReplacementOfTheSameType() {
        List<String> checked = new ArrayList<>();
        for (String name : AllowList.RULES.sections().keySet()) {
            for (MethodInsnNode call : name.endsWith("*") ? List.<MethodInsnNode>of() : members(name)) {
                if (!call.desc.isEmpty()
                        && !call.desc.contains("AbstractStringBuilder")
                        && AllowList.RULES.find(name, call.name, call.desc, () -> true)
                                instanceof Treatment.Replaced replaced) {
                    assertThat(Type.getReturnType(Replacing.find(call, replaced)))
                            .as(name + "." + call.name + call.desc)
                            .isEqualTo(Type.getReturnType(call.desc));
                    checked.add(call.name);
                }
            }
        }
        assertThat(checked).contains("of", "format", "toMap", "hashCode");
    }

    private static List<MethodInsnNode> members(String owner) {
        Class<?> type = Classes.outside(owner);
        List<MethodInsnNode> members = new ArrayList<>();
        for (Method method : type.getMethods()) {
            int opcode = Modifier.isStatic(method.getModifiers()) ? Opcodes.INVOKESTATIC : Opcodes.INVOKEVIRTUAL;
            // StringBuilder has some methods only as bridges to its hidden superclass.
            if (!method.isBridge() || type == StringBuilder.class) {
                members.add(new MethodInsnNode(opcode, owner, method.getName(), Type.getMethodDescriptor(method)));
            }
        }
        for (Constructor<?> constructor : type.getDeclaredConstructors()) {
            members.add(new MethodInsnNode(
                    Opcodes.INVOKESPECIAL, owner, "<init>", Type.getConstructorDescriptor(constructor)));
        }
        for (Field field : type.getFields()) {
            members.add(new MethodInsnNode(Opcodes.INVOKESTATIC, owner, field.getName(), ""));
        }
        if (type == Object.class) {
            members.add(new MethodInsnNode(Opcodes.INVOKEVIRTUAL, owner, "clone", "()Ljava/lang/Object;"));
        }
        return members;
    }
}
