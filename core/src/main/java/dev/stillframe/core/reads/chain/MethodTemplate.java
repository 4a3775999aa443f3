package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.Shortcuts;
import dev.stillframe.core.codec.Template;
import dev.stillframe.core.group.run.Callees;
import dev.stillframe.core.sandbox.Entry;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/** The {@link Template} of every {@link CompiledMethod}. In each copy, the tests of these constants cost nothing. */
final class MethodTemplate extends CompiledMethod {
    private static final ServiceMethod METHOD = Template.subject(MethodHandles.lookup(), ServiceMethod.class);
    private static final ServiceType SERVICE = METHOD.service();
    private static final Entry ENTRY = METHOD.entry();
    private static final int NUMBER = METHOD.number();
    private static final int SLOT = FirstCall.slotOf(METHOD);
    private static final boolean RECURSIVE = METHOD.recursive();
    private static final @Nullable KeyCodec SHARD_KEY = METHOD.shardKeyCodec();
    private static final boolean BY_NUMERIC_KEY = SHARD_KEY != null
            && Number.class.isAssignableFrom(SHARD_KEY.asValue().shortcuts().type());
    private static final Shortcuts ARGUMENT = METHOD.argument().shortcuts();
    private static final Shortcuts RESULT = METHOD.result().shortcuts();

    private static final boolean SHARES_ARGUMENT = METHOD.argument().isAlwaysShareable();

    MethodTemplate() {
        super(METHOD);
    }

    @Override
    @Nullable
    Object ask(Callee caller, @Nullable Object argument) {
        CompiledRun run = caller.run;
        Callee callee = pick(caller, argument);
        Object admitted = admit(run, argument);
        return run.foreseen ? call(callee, admitted, false) : run.seekAndCall(callee, admitted, false);
    }

    @Override
    Callee pick(Callee caller, @Nullable Object argument) {
        Callee[] callees = caller.code.calleesOf(METHOD, NUMBER);
        if (callees.length == 1) {
            return callees[0];
        }
        Object key = SHARD_KEY == null || argument == null ? null : ENTRY.shardKey(argument);
        if (key instanceof Integer number) {
            return callees[SERVICE.shardOf(number, callees.length)];
        }
        return callees[
                SHARD_KEY == null || key == null
                        ? Callees.byKey(caller.home(), METHOD, null).index()
                        : SERVICE.shardOf(SHARD_KEY.shardHash(key), callees.length)];
    }

    @Override
    @Nullable
    Object admit(CompiledRun run, @Nullable Object argument) {
        return ARGUMENT.passesAsItIs(argument, run.mostValueBytes) ? argument : run.admit(METHOD.argument(), argument);
    }

    @Override
    @Nullable
    Object call(Callee callee, @Nullable Object argument, boolean byNumber) {
        CompiledRun run = callee.run;
        run.announce(callee);
        if (RECURSIVE) {
            return run.recurse(callee, argument, byNumber);
        }
        FirstCall first = run.firstCalls[SLOT];
        if (first == null) {
            return run.callFirst(callee, argument, byNumber);
        }

        return first.isRepeatedBy(callee, argument, byNumber) && first.number() > run.callsBeforeRecord
                ? run.repeat(first)
                : obtain(callee, argument, byNumber);
    }

    @Override
    @Nullable
    Object readResult(byte[] bytes, int offset, int length) {
        return METHOD.result().packing().read(bytes, offset, length);
    }

    @Override
    @Nullable
    Object obtain(Callee callee, @Nullable Object argument, boolean byNumber) {
        Reusable reusable = callee.reusable;
        Reuser reuser = reusable != null && reusable.gains().countCall() && mayWant(reusable, argument)
                ? callee.run.reuserFor(reusable)
                : null;
        return reusable != null && reuser != null && reuser.wants(callee, reusable, argument, BY_NUMERIC_KEY)
                ? reuser.call(callee, reusable, argument, byNumber)
                : invoke(callee, argument, byNumber);
    }

    private static boolean mayWant(Reusable reusable, @Nullable Object argument) {
        Object key = BY_NUMERIC_KEY && argument != null ? ENTRY.shardKey(argument) : null;
        return key instanceof Integer small
                ? reusable.gains().mayWant(small)
                : !(key instanceof Number number) || reusable.gains().mayWant(number.longValue());
    }

    @Override
    @Nullable
    Object invoke(Callee callee, @Nullable Object argument, boolean byNumber) {
        CompiledRun run = callee.run;
        int frames = run.descend(callee);
        callee.byNumber = byNumber;
        if (!RECURSIVE) {
            callee.runningIn = run.serial;
        }
        Object result;
        try {
            result = ENTRY.invoke(
                    callee, SHARES_ARGUMENT ? argument : METHOD.argument().isolate(argument), null);
            result = RESULT.passesAsItIs(result, run.mostValueBytes) ? result : run.admit(METHOD.result(), result);
        } catch (Throwable thrown) {
            result = callee.rejection(thrown);
        }
        callee.runningIn = 0;
        run.ascend(frames);
        return result;
    }
}
