package dev.stillframe.core.codec;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records outside the sandbox, as a test has them. Nobody has read their code, so any may be hand-written. */
enum UnmeteredCode implements ServiceCode {
    INSTANCE;

    @Override
    public boolean hasOwnConstructor(Class<?> record) {
        return true;
    }

    @Override
    public boolean hasOwnEquals(Class<?> record) {
        return true;
    }

    @Override
    public boolean mayKeepComparator(Class<?> record) {
        return true;
    }

    @Override
    public Map<Object, Integer> placesOf(List<?> members) {
        Map<Object, Integer> places = new HashMap<>();
        for (int place = 0; place < members.size(); place++) {
            places.putIfAbsent(members.get(place), place);
        }
        return places;
    }
}
