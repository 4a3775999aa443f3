package dev.stillframe.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An older proof's read builds no record more often than its release did. */
class OlderCopiesTest {
    public record Tag(int id) {}

    public record Post(List<Tag> tags) {}

    public record Picture(List<Tag> tags, List<byte[]> tiles) {}

    private final Codecs codecs = new Codecs(UnmeteredCode.INSTANCE);

    @Test
    void aHolderOfRecordsWithTheirOwnEqualsIsCopiedOnlySinceVersion5() throws UnsupportedTypeException {
        Codec codec = codecs.of(Post.class);
        Object post = codec.isolate(new Post(List.of(new Tag(1))));

        assertThat(codec.isolate(post)).isNotSameAs(post);
        assertThat(Version4.rerun(() -> codec.isolate(post))).isSameAs(post);
    }

    @Test
    void aHolderOfBytesWasNeverShared() throws UnsupportedTypeException {
        assertThat(Version4.rerun(codecs.of(Picture.class)::isShareable)).isFalse();
    }
}
