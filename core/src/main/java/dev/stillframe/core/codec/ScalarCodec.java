package dev.stillframe.core.codec;

/** Values that hold no others. Unless a subclass says otherwise, they are immutable and of bounded size. */
abstract class ScalarCodec extends Codec {
    private final int maxBodyBytes;

    ScalarCodec(Class<?> declared, String kind, int maxBodyBytes) {
        super(declared, kind);
        this.maxBodyBytes = maxBodyBytes;
        this.span = 0;
        this.maxWeight = maxBodyBytes > 0 ? Walk.LENGTH_BYTES + maxBodyBytes : SATURATED;
    }

    ScalarCodec(Class<?> declared, int maxBodyBytes) {
        this(declared, declared.getSimpleName(), maxBodyBytes);
    }

    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        walk.add(maxBodyBytes);
        return value;
    }

    @Override
    int plainDepth() {
        return 0;
    }
}
