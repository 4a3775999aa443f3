package dev.stillframe.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Caller.User;
import dev.stillframe.testkit.Bank.Accounts;
import dev.stillframe.testkit.Bank.Fees;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

@StillframeTest(Bank.class)
class EndUsersTest {
    @Test
    void aServiceSeesTheUserWhateverCharactersTheyHave(TestCluster cluster) {
        for (String odd : List.of("ann", "a&role=admin", "%0026?", "zoë\0\n", "\ud800", "")) {
            var user = new User("web", odd, Map.of("role", List.of("buyer", odd), "x" + odd, List.of("1")));
            assertThat(Caller.of(user).user()).contains(user);
            assertThat(cluster.user(user).read(Fees::caller).user()).contains(user);
        }
        var ann = new User("web", "ann", Map.of("role", List.of("seller", "buyer"), "age", List.of("30")));
        assertThat(cluster.user(ann).update(Fees::enrol)).isEqualTo(ann);
        assertThat(cluster.user(ann).read(Fees::describeUser, 1))
                .isEqualTo("User[key=web, subject=ann, claims={age=[30], role=[seller, buyer]}]");
        assertThat(cluster.client("web").read(Fees::caller).user()).isEmpty();
    }

    @Test
    void aUserReachesOnlyMethodsThatAreForUsers(TestCluster cluster) {
        TestClient ann = cluster.user("ann");
        assertThatThrownBy(() -> ann.read(Accounts::postings, "ann")).hasMessageContaining("is not for end users");
        assertThatThrownBy(() -> ann.update(Fees::waive)).hasMessageContaining("is not for end users");
        assertThatThrownBy(() -> ann.update(Fees::setFee, 1L)).hasMessageContaining("is not for end users");
    }

    @Test
    void readingTheUserIsChargedByItsSize(TestCluster cluster) {
        var large = new User("web", "ann", Map.of("text", List.of("x".repeat(8000))));
        assertThat(cluster.user("ann").read(Fees::describeUser, 20_000)).startsWith("ann");
        assertThatThrownBy(() -> cluster.user(large).read(Fees::describeUser, 20_000))
                .hasMessageContaining("over_budget");
    }
}
