package dev.stillframe.core.sandbox;

import dev.stillframe.core.sandbox.CallGraph.Code;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds the code that may depend on how one service's shards are numbered. Two uses are known not to: the test {@code
 * cx.shardOf(service, key) == cx.shard()} in that service's own code, and naming or seeing the shard of a read that touches no table.
 */
public final class ShardNumbers {
    private static final String TAKES_TABLE = "(L" + Bytecode.API + "Table;";
    private static final String TAKES_READ = "(L" + Bytecode.API + "Read;";
    private static final String TAKES_UPDATE = "(L" + Bytecode.API + "Update;";

    private final String service;
    private final Classes classes;
    private final List<String> services;
    private final CallGraph graph;

    /** The service's updates, and its reads that touch a table. */
    private final Set<Code> stateful = new HashSet<>();

    private final Set<Code> runByStateful = new HashSet<>();
    private final Set<AbstractInsnNode> ownershipTests = new HashSet<>();
    private final Set<AbstractInsnNode> followed = new HashSet<>();

    private ShardNumbers(Classes classes, String service, List<String> services) {
        this.classes = classes;
        this.services = services;
        this.service = service;
        this.graph = new CallGraph(classes, service);
    }

    /** Each such call and its place, in a jar that is known to load. */
    public static List<String> uses(byte[] jar, Class<?> service, List<Class<?>> services) {
        return new ShardNumbers(
                        CallGraph.classesOf(jar),
                        Type.getInternalName(service),
                        services.stream().map(Type::getInternalName).toList())
                .uses();
    }

    private List<String> uses() {
        for (Code code : graph.all()) {
            noteIfStateful(code);
            var flow = new Flow(code.method());
            instructions(code)
                    .filter(each -> calls(each, "shard") && onlyTestsOwnership(code, flow, each))
                    .forEach(ownershipTests::add);
        }
        return Stream.concat(
                        graph.all().stream().flatMap(this::usesIn),
                        services.stream().flatMap(this::mixedTestsOf))
                .distinct()
                .toList();
    }

    /** The tests in one service's code that may compare its shard with another's, where this service is either. */
    private Stream<String> mixedTestsOf(String runner) {
        var own = new CallGraph(classes, runner);
        return own.all().stream()
                .filter(code -> isEntryOf(runner, code))
                .map(own::reach)
                .flatMap(reached -> reached.stream()
                        .flatMap(code -> instructions(code)
                                .filter(each -> calls(each, "shardOf") && ownershipTests.contains(each))
                                .filter(test -> servicesNamedBy((MethodInsnNode) test, code, reached)
                                        .anyMatch(named -> !named.equals(runner)
                                                && (named.equals(service) || runner.equals(service))))
                                .map(test -> "shardOf at " + Site.of(code.type(), code.method(), test))));
    }

    /** Unless the call has a constant, that is any which the same run or an initializer loads, except to count its shards. */
    private Stream<String> servicesNamedBy(MethodInsnNode call, Code code, Set<Code> reached) {
        AbstractInsnNode source = new Flow(code.method()).lastButOne(call);
        Stream<AbstractInsnNode> sources = source instanceof LdcInsnNode
                ? Stream.of(source)
                : Stream.concat(
                                reached.stream(),
                                graph.all().stream()
                                        .filter(each -> each.method().name.equals("<clinit>")))
                        .flatMap(ShardNumbers::instructions)
                        .filter(each -> !calls(each.getNext(), "shards"));
        return sources.<String>mapMulti((each, named) -> {
                    if (each instanceof LdcInsnNode constant && constant.cst instanceof Type type) {
                        named.accept(type.getInternalName());
                    }
                })
                .filter(services::contains);
    }

    private static boolean isEntryOf(String service, Code code) {
        return code.type().name.equals(service)
                && (code.method().desc.startsWith(TAKES_UPDATE)
                        || code.method().desc.startsWith(TAKES_READ));
    }

    private void noteIfStateful(Code code) {
        boolean updates = code.method().desc.startsWith(TAKES_UPDATE);
        if (isEntryOf(service, code)) {
            Set<Code> reached = graph.reach(code);
            if (updates
                    || reached.stream()
                            .flatMap(ShardNumbers::instructions)
                            .map(CallGraph::callOf)
                            .anyMatch(call -> call != null && isPlatform(call) && call.desc.startsWith(TAKES_TABLE))) {
                stateful.add(code);
                runByStateful.addAll(reached);
            }
        }
    }

    private Stream<String> usesIn(Code code) {
        var flow = new Flow(code.method());
        return instructions(code).filter(each -> !ownershipTests.contains(each)).mapMulti((each, uses) -> {
            MethodInsnNode call = CallGraph.callOf(each);
            if (call != null && isPlatform(call) && mayDepend(code, flow, call)) {
                uses.accept(call.name + " at " + Site.of(code.type(), code.method(), each));
            }
        });
    }

    /** The call behind a method reference has no neighbours, so nothing is known of its arguments. */
    private boolean mayDepend(Code code, Flow flow, MethodInsnNode call) {
        return switch (call.name) {
            case "shard" -> runByStateful.contains(code);
            case "shards" -> mayBeTheService(flow.before(call));
            case "shardOf" -> mayBeTheService(flow.lastButOne(call));
            case "askShard", "sendToShard" -> mayBeStateful(flow.lastButOne(call));
            default -> false;
        };
    }

    private boolean mayBeTheService(@Nullable AbstractInsnNode source) {
        return !(source instanceof LdcInsnNode constant && constant.cst instanceof Type type)
                || type.getInternalName().equals(service);
    }

    private boolean mayBeStateful(@Nullable AbstractInsnNode source) {
        MethodInsnNode named = source instanceof InvokeDynamicInsnNode ? CallGraph.callOf(source) : null;
        return named == null || graph.targets(named).anyMatch(stateful::contains);
    }

    /** Whether the running shard's number, which an instruction pushes, is only ever compared with a key's shard. */
    private boolean onlyTestsOwnership(Code code, Flow flow, AbstractInsnNode push) {
        AbstractInsnNode next = flow.after(push);
        if (next instanceof VarInsnNode store && store.getOpcode() == Opcodes.ISTORE) {
            return onlyTestsOwnership(code, store.var, store);
        }
        if (next != null && (next.getOpcode() == Opcodes.IF_ICMPEQ || next.getOpcode() == Opcodes.IF_ICMPNE)) {
            AbstractInsnNode first = push instanceof MethodInsnNode ? flow.before(push) : push;
            AbstractInsnNode other = first instanceof VarInsnNode ? flow.before(first) : null;
            if (calls(other, "shardOf")) {
                ownershipTests.add(other);
                return true;
            }
            return false;
        }
        int later = 0;
        for (; next instanceof VarInsnNode load && load.getOpcode() <= Opcodes.ALOAD; next = flow.after(load)) {
            later++;
        }
        return next instanceof InvokeDynamicInsnNode lambda && isCapturedOnlyToTest(lambda, later);
    }

    private boolean isCapturedOnlyToTest(InvokeDynamicInsnNode lambda, int later) {
        MethodInsnNode body = CallGraph.callOf(lambda);
        Type[] captured = Type.getArgumentTypes(lambda.desc);
        if (body == null || later >= captured.length) {
            return false;
        }
        int slot = Arrays.stream(captured, 0, captured.length - 1 - later)
                .mapToInt(Type::getSize)
                .sum();
        List<Code> bodies = graph.targets(body).toList();
        return bodies.size() == 1
                && MethodReferences.isLambda(bodies.getFirst().method())
                && onlyTestsOwnership(bodies.getFirst(), slot, null);
    }

    /** The same of a local variable, which nothing but {@code store} may set. */
    private boolean onlyTestsOwnership(Code code, int slot, @Nullable AbstractInsnNode store) {
        var flow = new Flow(code.method());
        return instructions(code).allMatch(each -> switch (each) {
            case IincInsnNode increment -> increment.var != slot;
            case VarInsnNode use when use.var == slot && use.getOpcode() == Opcodes.ISTORE -> use.equals(store);
            case VarInsnNode use
            when use.var == slot && use.getOpcode() == Opcodes.ILOAD ->
                followed.add(use) && onlyTestsOwnership(code, flow, use);
            default -> true;
        });
    }

    private static Stream<AbstractInsnNode> instructions(Code code) {
        return Arrays.stream(code.method().instructions.toArray());
    }

    private static boolean calls(@Nullable AbstractInsnNode instruction, String name) {
        return instruction instanceof MethodInsnNode call && isPlatform(call) && call.name.equals(name);
    }

    private static boolean isPlatform(MethodInsnNode call) {
        return call.owner.startsWith(Bytecode.API);
    }
}
